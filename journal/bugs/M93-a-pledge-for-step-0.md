# M93. A liar's pledge for step 0 halted a region

**State:** fixed

**Found by.** Somebody who was reading the fix of [M60](M60-a-group-that-stood-still.md).

**How it showed.** In a test that was written on reading the stairs of [M60](M60-a-group-that-stood-still.md). One honest server had pledged, and its mates heard nothing of the clock until the region had moved on a step.
The liar sent it a pledge for step 0, and later fell silent. The region stopped at that server's horizon, and stayed there until the clock was changed again.

**Cause.** The stairs end at step 1, but a pledge for step 0 was a stair below that, and so lowered the step that they allow. The honest server passed it on with its own, and no mate could follow.

**Fix.** A pledge for a step below the stairs counts as none. So one more pledge never lowers what they allow.

**Cost.** None.

**Tests.** `a_liars_pledge_for_an_early_step_keeps_no_mate_from_following`.

**Attacked.** One and two liars named steps 0, 1, 2, 3 and 2^32-2, in every pair, while the region was in each of its first three steps, and every lone pledge was followed. `whichever_steps_the_liars_name_a_lone_pledge_is_followed` keeps some of those cases.
Both tests fail without the fix. The planted bug undid only half of it and survived, so it has a second edit. 150 clock seeds passed.
No other halt was found, but a pledge that an amendment has freed still counts: [M94](M94-a-pledge-that-an-amendment-frees.md).
