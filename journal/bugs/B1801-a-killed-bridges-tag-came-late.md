# B1801. A killed TAK bridge's last command could leave a tag wrong

**State:** fixed

**Found by.** Reading each program that writes, for [G1800](G1800-a-killed-caller-undid-the-next.md). It was not shown on real processes.

**How it would show.** A bridge signs a command that adds or removes the tag `unconfirmed`, and is killed while a link delays that. The next bridge finds the tag right, or puts it right. The old command then takes effect.

**Cause.** A bridge looked at each tag once after its start.

**Fix.** It looks at all of them once more, when every list of an earlier bridge has expired. Until then, which is about ten seconds, the tag can be wrong.

**Tests.** A test in `crates/bridge/src/tracks/tests.rs` checks that `check_tags_again` mends a tag. `an_earlier_bridge_is_outlasted_by_confirmed_ticks_and_not_by_the_wall_clock` checks the wait before it.
