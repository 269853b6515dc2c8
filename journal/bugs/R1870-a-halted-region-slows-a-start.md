# R1870. A region that has long been halted makes its server's start slow

**State:** open

**Found by.** Reasoning, while [R725](R725-full-history-slows-restart.md) was fixed.

**How it would show.** A server sits in two groups. One halts, and the other goes on filling the log. The server is then restarted, and takes 6 to 7 s for each GiB that it has logged since the halt, up to its whole history.
A server whose regions all halt together logs next to nothing meanwhile, and is not affected.

**Cause.** A start reads every segment from the oldest that holds a live vote, or a block after a region's newest checkpoint. Compaction moves those forward only once they have left the budget, and it copies one height's votes, where a short start asks for three.

**Fix.** None was tried. Compaction could copy a halted region's votes and last blocks early, and mark the copy as whole.

**Tests.** `a_vote_that_is_older_than_the_checkpoint_is_not_left_unread` shows that such a start is safe. None shows its time.
