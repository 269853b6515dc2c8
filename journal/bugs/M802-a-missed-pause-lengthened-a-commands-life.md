# M802. A missed pause lengthened a command's life

**State:** fixed, but for a command that has a copy outstanding when the news comes

**Found by.** A tester of clients' records.

**How it showed.** A gateway was cut off during a pause. A `retire` that it called `unknown` applied 606 s of the exercise later, where five minutes are promised.

**Cause.** The command was dated by the old schedule, and dated again only if that tick was still to come.

**Fix.** When a client gets a new schedule, each waiting command is dated by that one, at the wall time that its old date stood for.

**Cost.** One pass over the waiting commands for each change of the clock. A copy that is signed cannot be taken back, so its command keeps its dates.

**To try.** End such a command with its copy, or at its new last tick if that is later. That was not built.

**Test.** `a_command_that_was_dated_in_a_missed_pause_lives_from_the_tick_of_that_pause`. `a_command_that_was_sent_in_a_missed_pause_lives_from_the_tick_of_that_pause` is expected to fail.
