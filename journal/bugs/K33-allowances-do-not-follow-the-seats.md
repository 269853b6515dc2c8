# K33. Allowances do not follow the seats

**State:** fixed

**Found by.** Reading the documents' own limits.

**How it shows.** In a test of the regions, two patches come to have the same servers, and still lend an agency more than one allowance. What an agency can cost a seat of the council also grows with the world ([M240](M240-a-dead-group-cut-off-the-lease.md)).

**Cause.** Neighbours must agree on their patch's tree, and adopt at different ticks. So the patches stay the charter's.

**Fix.** None was built. Claims would have to name the edition of their tree, and a region count both trees until its neighbours have adopted.

**Test.** `regions_that_have_come_to_have_the_same_servers_share_one_allowance` is expected to fail.

**In format 11.** `baton amend` neither drafts nor signs an amendment that gives an agency seats in a further patch of the charter, if the link on its card is too small for that by the rule that `baton assemble` uses (`amend/src/allowances.rs`).
A link is an agency's, so the count is too. It goes by the cards in the signer's folder, so agencies that hold none can outvote the one that is burdened. The allowances themselves still stay with the charter's patches, which is [a limit](../../docs/limits.md#quotas).
Tests: `a_seat_in_a_further_patch_is_refused_if_the_link_cannot_carry_its_allowance`. The expected failure now checks the count that this relies on: one allowance for each patch of the charter.
