# A30. A retirement went to a region that had long been halted, and waited for it

**State:** fixed

**Found by.** A second reader, attacking the fix of [A20](A20-one-command-in-two-regions.md).

**How it showed.** A truck was frozen between two regions, and its source halted. Its retirement then tried the source again. The truck arrived in the other region, and was not retired for as long as the halt lasted.

**Cause.** Since [A20](A20-one-command-in-two-regions.md) a retirement waits for any region that has a copy. Only the entity's last known place had to show a sign of life first, and the regions that are tried besides did not.

**Fix.** Those are passed over too if they have been heard less recently than that place (`detours` in `client/src/commands/queue.rs`).

**Cost.** A region that lags by more than four ticks gets a retirement only once an event or a search puts the entity there.

**Tests.** `a_retirement_makes_no_detour_to_a_region_that_has_halted`.

**Attacked.** By reading only, and nothing was found. The test of a chased retirement has [a verdict](../changed-tests-regions.md).
