# M1100. A start did not notice a rotten checkpoint

**State:** fixed

**Found by.** A tester of the core, with a fuzzer of damage. Format 9 has it too.

**How it showed.** A bit of an older checkpoint was flipped on each server in turn, with a restart and a good status between. No server warned, and a snapshot from within `keep_ticks` was then `out_of_range`. The limits say that a start notices rot.

**Cause.** A start reads every block, but takes a checkpoint by its name and size unless it loads it. The first scrub came ten minutes later.

**Fix.** A start begins a scrub of the checkpoints alone, each region's newest first.

**Cost.** It reads them at the scrub's 1 MB/s, so with large checkpoints the warning comes that much later than the start. The first whole scrub comes ten minutes after that one.

**Test.** `a_checkpoint_that_rotted_before_a_start_is_found_at_once`, which was seen to fail without the fix. The script that found it now gives four warnings, and the snapshot.

**A changed test.** The fix was once withdrawn, because its reads change the luck of seed 3000085008001, which then meets [G303](G303-a-backlog-on-a-tiny-budget.md). That bug is older, open, and loses nothing.
The seed still runs as it was. On shared chains it may now fail by a good command's expiry and in no other way, which is less strict than before. On solo chains it must pass.
It was pinned for [R95](R95-a-backlog-outlasted-its-commands.md), whose rule has a direct test: `a_good_command_may_expire_only_after_its_whole_life_in_a_backlog_that_still_moves`.
