# C31. An old disk went unnoticed if the clock was behind its numbers

**State:** fixed

**Found by.** A second reader, attacking the fix of [W3](W3-restarted-mates-forget-stamps.md).

**How it showed.** By attacking the fix of [W3](W3-restarted-mates-forget-stamps.md), in made-up time. A server whose sequence numbers were ahead of its clock was started on an old copy of its disk, and at first heard only a liar.
Its honest mates then showed it the stamps that it had lost, and it did not rejoin. With f liars such a server can fork its region.

**Cause.** A start counts on from the clock, so that its numbers are new. If the clock was behind, because it is slow now or once was fast, it counted on from the disk's last number.
Those were the very numbers that the disk had lost. Once it had flushed as often as it had lost flushes, it took the old stamps for its own.
W3 let a liar bring that about, since each new stamp of a mate's is logged and flushed.

**Fix.** Such a start skips a random count of numbers, up to 2^32 (`node/sequence_numbers.rs`). A lost stamp is then mistaken only if it falls among the few numbers that the start has used by then, which is about one chance in 2^32 for each.

**Cost.** None. Each such start puts the numbers up to 72 minutes further ahead of the clock, as being shown a stamp from the future already did.

**Tests.** `an_old_disk_is_found_out_though_the_clock_is_behind_its_numbers`.

**Attacked.** A crash loop with the clock behind forgets no votes, and five restarts do not hide an old disk (`a_crash_loop_with_the_clock_behind_forgets_nothing_and_hides_no_old_disk`).
No stamp takes the numbers far past 2^63, so it would take 2^31 starts to overflow them.
