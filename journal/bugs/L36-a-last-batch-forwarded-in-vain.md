# L36. A stream's last batch stayed out if its forwarded copies were lost

**State:** fixed

**Found by.** A second reader, attacking the fix of [L30](L30-batches-forwarded-again-and-again.md).

**How it showed.** One replica alone had a batch, and the copies that it forwarded were lost with its links. The batch was not committed, and that replica refused the honest leader's blocks from then on.

**Cause.** Since [L30](L30-batches-forwarded-again-and-again.md) a batch was forwarded once in a term. The leader was to ask the neighbour for a lost one, but it learns of a gap only from a later batch, or from a reminder of an open release.
A batch that only makes a claim, on a quiet border, has neither.

**Fix.** A replica forwards the batches that the leader owes again if it has forwarded none of that stream for as long as a copy can be on its way, 0.8 s at f = 1.
While new batches keep coming, nothing is repeated, so a full link gets no more copies than L30 left it.

**Cost.** One slice in 0.8 s for each stream, from a replica that is refusing the leader's blocks.

**Tests.** `a_batch_that_one_mate_alone_has_is_committed_though_its_forwarded_copies_were_lost`.

**Attacked.** A second reader kept every copy from the leader, with six batches piled up: they go at most once in 0.8 s (`batches_that_stay_out_are_passed_on_again_only_once_a_copy_has_had_its_time`).
A repeat can be a whole slice of 1.5 MB, but only from a replica that is refusing, and once f+1 do so the term ends. The seeds of L30 still pass.
