# W2140. A drill compared the speed of two runs

**State:** fixed

**Found by.** A run of the tests on a very busy machine.

**How it showed.** `remote_clients_are_a_hop_further_and_every_byte_is_accounted_for` failed once. Its output was not kept.

**Cause.** It demanded more lag with remote clients than in a second run with near ones, which is a bound on that run's speed. At the lowest priority on a busy machine,
three runs with near clients had median lags of 959 to 1,210 ms, and three with remote ones 505 to 930. Its other assertions held in all six. The product was right.

**Fix.** The second run is gone, and the test has only lower bounds, which a busy machine cannot break. It keeps the 65 ms of lag, and now also asks for 225 ms in a command.

| medians of three runs each, in ms | lag | command |
| --- | --- | --- |
| remote clients | 83 to 89 | 274 to 277 |
| near clients | 35 to 37 | 175 to 177 |

So clients that are wrongly near fail both bounds. Clients that are wrongly remote failed the comparison only in every other run.
`loss_and_distance_act_both_ways_and_only_on_their_own_agencies` always catches that, and now checks both ways of a client's route with both settings.
