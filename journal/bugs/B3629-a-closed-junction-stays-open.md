# B3629. A closure over a junction closes nothing

**State:** open

**Found by.** A tester of the connectors, on real processes.

**How it showed.** Eight cars drove through a square of 8 m on a crossroads. The bridge's log said "closes 0 edges".

**Cause.** `sumo/roads.py` leaves junction lanes out.

**Proposed fix.** Bar the turns whose junction lanes the shape touches.

**Tests.** `test_a_closure_over_a_junction_closes_it` is expected to fail.
