# T801. In a branch with no journal, `--report` called a row waiting that would be skipped

**State:** fixed

**Found by.** A tester of directing an exercise, by reading.

**How it showed.** The row's time was before the branch began.

**Cause.** Only the player worked out which rows are past.

**Fix.** The report does too.

**Tests.** `a_skipped_row_is_past_only_if_it_is_before_the_branch_that_skipped_it`.
