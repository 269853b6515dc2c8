# L42. The drill of a censor passed without the check for censorship

**State:** fixed

**Found by.** Not recorded.

**How it showed.** `a_leader_that_takes_none_of_an_agencys_commands_is_replaced` still passed when no replica refused a block for what it left out.

**Cause.** Its liar fell after 2.1 s, and the first command is sent after 10 s. Its blocks of four ticks run ahead of the clock, and so are late for their first ticks.
That shows that announcing early gains nothing, but nothing about censorship.

**Fix.** That test stays, and a new one has a leader that is an honest node, deaf only to one agency's commands. It must lead through the warm-up, f+1 mates must blame it for censorship,
and every command must be answered. The first waits 3 ticks at f = 1, 2 and 3. If the leader also withholds its echoes it waits 19, 34 and 38. The servers needed no change.

**Cost.** None.

**Tests.** `a_punctual_leader_that_takes_none_of_an_agencys_commands_falls_for_that`. Without the check, its liar keeps the lead and no command is answered.
