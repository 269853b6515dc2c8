# L1810. The demo's crowd met a quota when a cut had held it

**State:** fixed

**How it showed.** On a busy machine, `test_a_visitor_cannot_break_it` found "council has met motion_bytes_per_tick in region 5" in the map's log, just after the split had healed.

**Cause.** The slow browser started the stampede some seconds late, so the scenario's split held about 2,000 people at the border. When it healed, all of them were due to cross at once, which costs more than the default of 512 KiB in a tick. The quota did its job, and spread them over several ticks. Any visitor who clicked as late saw the warning.

**Fix.** The demo's world allows 8 MiB in a tick, which is enough for its whole crowd.

**Tests.** That test now starts the stampede after the killed server's return, so that it always meets the split. None of its checks changed.
