# W41. The witness passed a gateway that never went on from a cursor

**State:** fixed

**Found by.** Not recorded.

**How it showed.** By reading. Each watch recorded the cursor that it had resumed from, and no check read that.

**Cause.** The check of promise 25 only forbade going back without `reset`. A gateway that answered every cursor with a new snapshot would have passed.

**Fix.** A watch with no cursor must begin with `reset`. One whose cursor is under 5 s old must not, if every region has had its quorum and its ticks meanwhile.
The round `resume_a_watch` demands the same without that excuse, of the other gateway and of one that has just restarted.

**Cost.** Records from before this cannot be judged again.

**Tests.** The self-test's `keep_a_table_without_a_cursor` and `reset_a_watch_that_gave_its_cursor`.

**Attacked.** A second reader finds that it only adds complaints: the older check of promise 25 is unchanged, and the excuse for a reset holds only where a region lacked its quorum or its ticks.
