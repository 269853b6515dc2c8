# M117. Disks that are replaced as soon as each has rejoined lose the recent ticks

**State:** fixed

**Found by.** Not recorded. A tester of the promises has since shown it on real processes.

**How it showed.** `docs/limits.md` had it as a limit. But a server that has rejoined counts as no fault, so it breaks promise 27. In made-up time, four disks were replaced,
each as soon as the last voted. No server then had a tick that was well within `keep_ticks`. The world's state is safe, and clients are [told](S5-waiting-for-lost-blocks.md) that the ticks are gone.

**Cause.** A new disk votes first and fetches the history afterwards. [S4](S4-history-lost-with-disks.md) made `/healthz` wait for that, so only an operator who does not wait for `ok` meets this.

**Fix.** Nothing can save history whose every copy is wiped. The fault was that Baton called the server rejoined too soon. It votes as early as before, and says `restoring` until it has its history.

Another fix was built and undone. The server fetched the history while it was rejoining, and asked to rejoin only once it had all of it. The test then passed.
But its vote now hung on old blocks and checkpoints: in `a_checkpoint_that_no_mate_sends_is_given_up_for_a_newer_one` it had not voted after the ten seconds that it is allowed, and five other tests failed too.
And every new disk would leave its groups with no fault to spare for as long as the history takes, which is a minute or two. A second lost disk in that time halts a group until its operators step in.
That is worse than losing old ticks to an operator who goes against the instructions.

**Cost.** `voting` no longer stands for every replica that votes.

**Tests.** `disks_that_are_replaced_in_turn_as_each_has_rejoined_take_no_history_with_them`, which was expected to fail. [Other tests](../old-disks.md#tests-that-changed) that waited for `voting` now wait for a vote.
