# B3300. A steer was applied and did nothing, if its entity had waited at a border

**State:** fixed

**Found by.** A tester of the regions' rules.

**How it showed.** After ten seconds at a closed border, 100 vehicles were steered away. Every steer was `applied`, and 89 vehicles stayed.

**Cause.** A wait pauses a motion, and a release moves both `since` and `until` on. A steer moved only `since`, so its leg was over before it began, and the plan aimed at the border again. The specification said the same.

**Fix.** From format 12, a steer that frees a waiting entity keeps the ticks that its leg had left. A drive, an alighting and a report each start a new motion, so they do not share the mistake.

**Cost.** It needs the new format.

**Tests.** `a_steer_lasts_for_the_rest_of_the_leg_however_long_its_entity_has_waited`, for refused and held entities. It also holds format 11 to the old result.
