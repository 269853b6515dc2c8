# M802. A missed pause lengthened a command's life

**State:** fixed

**Found by.** A tester of clients' records.

**How it showed.** A gateway was cut off during a pause. A `retire` that it called `unknown` applied 606 s of the exercise later, where five minutes are promised.

**Cause.** The command was dated by the old schedule, and dated again only if that tick was still to come.

**Fix.** When a client gets a new schedule, each waiting command is dated by that one, at the wall time that its old date stood for.
At first that left out a command with a copy outstanding. A signed copy cannot be taken back, so such a command now ends at its new last tick, or with that copy if that is later.
A copy is valid for 200 ticks beyond a list that is dated by its region's own blocks, so it does not outlive five minutes of that region.

**Cost.** One pass over the waiting commands for each change of the clock. A command whose region played on through a missed pause of five minutes gets no second copy, and is `expired` if the first is lost.

**Tests.** `a_command_that_was_dated_in_a_missed_pause_lives_from_the_tick_of_that_pause`. `a_command_that_was_sent_in_a_missed_pause_lives_from_the_tick_of_that_pause` was seen to fail without the second part.
`a_command_that_is_dated_again_lives_as_long_as_its_copy_and_no_longer` checks both answers. The second part was not run on real processes.
