# B740. A halted region holds up some of SUMO's cars in a sound one

**State:** open

**Found by.** A tester of the bridges' fixes.

**How it showed.** With one group halted and the gateway restarted, 7 cars in a sound region were 200 to 400 m off. Two new ones never appeared.

**Cause.** By reading: a key that the gateway does not know is looked up at its home region, which was the halted one.

**Fix.** None was tried. It takes another way to find a key's entity.

**Cost.** None.

**Tests.** `test_cars_set_off_in_a_sound_region_while_another_is_halted`, which is expected to fail.
