# B3630. A mask round the globe closes nothing

**State:** open

**Found by.** A tester of the connectors, on real processes.

**How it showed.** Seven cars drove into a ring round the globe, in which the gateway counted them.

**Cause.** `sumo/ground.py` wraps each corner by itself, so 180° west and east coincide.

**Proposed fix.** Clip the shape to the world first.

**Tests.** `test_a_mask_round_the_globe_closes_all_but_its_hole` is expected to fail.
