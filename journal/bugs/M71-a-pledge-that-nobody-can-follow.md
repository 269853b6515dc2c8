# M71. After an amendment, a pledge that no mate could follow halted a region

**State:** fixed

**Found by.** A second reader, attacking the fix of [M26](M26-receipts-kept.md).

**How it showed.** In tests that attacked the fix of [M26](M26-receipts-kept.md). An agency had kept a quorum's receipts. It showed them late, with its own pledge, to one server whose news of the clock was lost for some seconds, and replaced its own server.
When the new one fell silent, the region stopped at that server's horizon, and stayed there until the clock was changed again. The same came of a lone pledge once more than f of its receipts' signers had been retired.

**Cause.** A server is safe to hold its region only where its mates can still follow it. The liar's pledge had bought it a step that the mates no longer granted, since they did not count a retired key. In the second case its receipts convinced nobody.

**Fix.** When the members change, and at a start, a server brings its horizon back to what its remaining pledges allow a mate. If neither they nor its receipts would have a mate pledge, it gives the schedule up.

**Cost.** A pledge that is given up so is not taken back.

**Tests.** `a_step_that_a_leavers_pledge_has_bought_does_not_halt_the_region`, `a_pledge_whose_receipts_convince_nobody_any_more_does_not_halt_the_region`.

**Attacked.** By reading only. While no pledger has left, the new bound never shortens a horizon, and a schedule that f+1 remaining servers have pledged for is never given up by this rule. Nothing was found beyond M60.
