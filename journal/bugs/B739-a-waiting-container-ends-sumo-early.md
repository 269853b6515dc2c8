# B739. From a saved state with a waiting container, `baton-sumo` ends early

**State:** open

**Found by.** A tester of the bridges' fixes.

**How it showed.** It said that the scenario had ended, and a later car never appeared.

**Cause.** As in [B704](B704-sumo-ended-early-from-a-saved-state.md), SUMO's count of what is still to happen is short by those who wait in a saved state.

**Fix.** None. People are added back, but libsumo does not list containers. An `--end` for SUMO avoids it.

**Cost.** None.

**Tests.** `test_a_saved_state_with_a_waiting_container_plays_its_last_car`, which is expected to fail.
