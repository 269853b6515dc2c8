# B739. From a saved state with a waiting container, `baton-sumo` ends early

**State:** fixed

**Found by.** A tester of the bridges' fixes.

**How it showed.** It said that the scenario had ended, and a later car never appeared.

**Cause.** As in [B704](B704-sumo-ended-early-from-a-saved-state.md), SUMO's count of what is still to happen is short by those who wait in a saved state.

**Fix.** The number of those who wait is read from the saved state itself, for people and containers alike.

**Cost.** The state is read once more. The place of that number is as SUMO 1.28 writes it.

**Tests.** `test_a_saved_state_with_a_waiting_container_plays_its_last_car`.
