# B3626. A taxi drives through a closure

**State:** open

**Found by.** A tester of the connectors, on real processes.

**How it showed.** A taxi took the detour on its first ride, but drove straight through on its second.

**Cause.** `sumo/detours.py` notices a new route by its id, and SUMO's dispatch reuses that id.

**Proposed fix.** Check each barred vehicle's real route at every step, and name any that got in. Delete `_reviewed`.

**Tests.** `test_a_taxi_keeps_out_of_a_closure_on_its_second_ride` is expected to fail.
