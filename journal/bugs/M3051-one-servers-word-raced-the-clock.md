# M3051. One liar could move the world's clock ten minutes ahead

**State:** fixed

**Found by.** A tester of the control plane, with a liar that held one server's key.

**How it showed.** One group's clocks were 3 s fast, and the world had been paused and resumed. The liar showed the control plane that group's true commits, and said that they were ahead because of a missed change. The clock leapt 3 s again and again, and gained 575 s in 65.

**Cause.** `ClockNews::is_ahead` was believed from any one contact, and `Agenda::overrun` from any proposer. [O70](O70-clocks-set-back-put-the-world-ahead.md) had noted that a liar could claim an overrun, but not that the leap feeds on itself.

**Fix.** A server signs the last tick that it has overrun. A leap needs the word of f+1 servers of one group, in news and in agendas. [The journal](../one-servers-word.md) has the design.

**Cost.** A group that has missed a change is levelled one hop later. The news of the clock and the agenda have other fields. Nothing that is stored has changed.

**Tests.** `the_clock_leaps_only_on_the_word_of_two_servers_of_one_group`, `a_liar_cannot_keep_its_group_from_being_levelled`, and the model `overrun`.
