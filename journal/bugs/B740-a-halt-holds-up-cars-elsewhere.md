# B740. A halted region holds up some of SUMO's cars in a sound one

**State:** fixed in part

**Found by.** A tester of the bridges' fixes.

**How it showed.** With one group halted and the gateway restarted, 7 cars in a sound region were 200 to 400 m off. Two new ones never appeared.

**Cause.** By reading: a key that the gateway does not know is looked up at its home region, which was the halted one.

**Fix.** While a key's home is stalled, the client asks the region of the report for an entity with that key (`Seek`). So a restarted gateway moves the cars that are there.
It takes only one that has a report, since only the home could say which rows a removal has overtaken for a spawned one.

**What is left.** A new key still waits for its home: [K51](K51-a-halted-home-blocks-its-keys.md). So does a car that is reported in another region than it is in.

**Cost.** Each region keeps an index of its entities with keys, of about 50 bytes each. A key that waits for its home costs a step a second.

**Tests.** `a_new_client_moves_a_keys_entity_while_its_home_is_halted`. `test_cars_set_off_in_a_sound_region_while_another_is_halted` is expected to fail.
