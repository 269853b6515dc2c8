# K24. One agency can jam an upgrade's founding

**State:** fixed

**Found by.** Reading, and listed among [the older faults](../older-faults.md).

**Cause.** Each agency signs one founding, ever. One that shows different drafts to agencies which do not compare ids leaves none with a quorum.

**In format 10** no fix was built. With four agencies, say that two have signed one draft, and the third another. The hostile one can complete the first in secret, so neither of the two may sign again.
The third could, if it knew that both were honest. But it sees the same two signatures if one of them is the hostile one, and its own draft has a quorum in secret.
So no rule about one file is enough. It takes a round before the signing, in which a quorum names one draft, and that is what comparing ids does by hand. Requiring such a round would break the documented three.

**Fix.** The refusal says what to do, and the agencies can [begin again](../upgrade.md#beginning-again) safely, with or without the hostile one.

**Test.** `test_three_agencies_can_upgrade_though_the_fourth_showed_them_different_drafts`.
