# S8. A new disk downloaded all its checkpoints at once, and finished none

**State:** fixed

**Found by.** The review of `b7cb232`.

**How it showed.** A new disk with 32 regions fetched 1.2 GB for a state of 256 MiB, and voted in only 8 of them.

**Cause.** Each replica began its download regardless of the others. They shared the link, and mates deleted each checkpoint
before it was whole.

**Fix.** A server begins no download while 8 MiB of others are arriving (`group/src/forward_limit/downloads.rs`). A download that
at most f mates still serve does not count, so liars cannot hold the others up with one.

**Cost.** A region that needs a checkpoint may wait for another's.

**Tests.** `a_new_disk_gets_every_region_though_together_they_take_longer_than_a_checkpoint_is_kept`.

**Attacked.** By reading only: a starved download stops counting, and nothing was found. Offered checkpoints took no turns, and now count while any mate serves them: [M122](M122-all-offers-at-once.md).
