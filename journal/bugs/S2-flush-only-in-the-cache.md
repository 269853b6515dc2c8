# S2. A start built on a flush that was only in the cache

**State:** fixed

**Found by.** The review of `b7cb232`.

**How it showed.** A thin volume filled up, and the sync of a flush failed. The servers were started again and went on. After a
later power cut every log had a hole, and the group was back at an old tick for good.

**Cause.** Linux marks pages clean when writing them has failed, and keeps them. The start read the flush from there, and its own
sync wrote nothing.

**Fix.** A start trusts no cache: it writes the last flush again and syncs it. Only the last can be in doubt, since each is
written after the one before is synced. The flush may be durable already, with votes that rely on it, and a power cut during the
second write could tear it. So a copy goes to the file `last-flush` first, and a start that finds the copy puts it in place.
Zeroing the flush after the failed sync was tried, and dropped: the process may die first, or that write may fail too. The
simulator's disk now has such a cache.

**Cost.** Each start makes four more syncs, and needs room for one flush.

**Tests.** `servers_that_start_again_after_a_full_disk_lose_nothing_in_a_later_power_cut`,
`servers_that_die_at_a_failed_sync_lose_nothing_in_a_later_power_cut`,
`a_power_cut_while_a_start_writes_the_last_flush_again_loses_none_of_it`.

**Attacked.** A second reader failed two starts in a row at each of their disk operations, with and without a power cut, after a
good sync and after a failed one. No hole appeared
(`two_starts_that_fail_anywhere_with_or_without_a_power_cut_leave_no_hole_in_the_log`), and one does without the copy. A start on
a disk that is still full fails and harms nothing.
Some 4,000 seeds of `server/tests/disk_faults`, in which every kind of disk operation fails or loses power, also during a start, lost no vote and no block.
