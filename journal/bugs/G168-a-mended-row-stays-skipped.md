# G168. A row that had been skipped was never played after it was mended

**State:** fixed

**Found by.** A tester of the clients, on real processes.

**How it showed.** A spawn was rejected, so the row that named it was skipped. The director added another spawn, and made the row name that. The player took the list, did not play the row, and exited with 0. Its report still gave the old reason.

**Cause.** The journal's word that a row had ended was final, though only a row that has been sent is tied to its command (`baton/src/injects/journal.rs`).

**Fix.** A skip holds only while there is a reason for it as the list now stands: the row names one that made no entity, or its time is still before the branch that skipped it. A skip uses up the row's cue, and a skipped row takes no other.
That is worked out at every start, so a power cut changes nothing. Once the row has been sent, it is like any other.

**Cost.** In a branch, a row that was taken to have been played in the parent is played if it is given a later time or a cue.
A skip in the journal, and in the report's JSON, has the new field `before`. A journal with a skip that lacks it is refused.

**Tests.** `a_skipped_row_is_played_once_when_it_has_been_mended`, `a_mended_row_does_not_go_on_the_cue_of_the_command_that_it_replaces`, `a_skipped_row_is_past_only_if_it_is_before_the_branch_that_skipped_it`. Three planted bugs in `lab/planted/tools.toml`.

**Attacked.** The first case passes, also on a branch, and no row was played twice. But the report called a row `waiting` if both spawns that it named had been rejected, a mended row went at once on the cue of its old command,
and a branch of a branch skipped a mended row again. All three are fixed, as above. A second tester then had the rows of an older journal played again, and cued a skipped row before it was mended. Both are now refused.
