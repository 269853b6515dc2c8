# R85. A command was refused for a pause that never began

**State:** fixed

**Found by.** The simulator.

**How it showed.** Seed 3000000000600 failed once with "a client is told that a running world is paused". A pause had reached five servers, and a rival of the same number then outranked it before it began,
on one side of a 470 ms delay. No build that is left repeats that run, and its log does not say when the command was issued. There are two ways to that failure, and both are closed.

**Cause.** If the command was issued before the pause, the client was wrong. It asked whether a server's clock stands *now*, of a server that had answered a round trip earlier, when the pause was still to come.
A command waits like that if the client is new or its clock has been stepped, and slow servers do the same to any client. A test in made-up time showed it.
If it was issued just after, the refusal was true and the judge was wrong: it went by the highest schedule that any one server held, though the outranked pause had stopped every group.

**Fix.** A server counts only if its clock stood when it was asked, and one that did not is asked again (`Clock::standstill`).
The judge also takes the clock to have stood when more than f honest servers of every group stand, which is the promise's "no group can commit" (`ClockWatch::note_standstill`).

**Cost.** In the first moments of a pause, a refusal may take 100 ms longer. A command that waits for silent servers asks the others the time ten times a second, for at most two seconds.

**Tests.** `a_pause_that_was_still_to_come_when_the_servers_spoke_refuses_no_command`, `an_outranked_pause_excuses_a_refusal_only_if_it_stops_every_group`.

**Attacked.** A paused world still refuses within three round trips and 110 ms, with a silent server and wrong clocks (`a_command_in_a_world_that_has_just_paused_is_refused_within_a_few_round_trips`).
A second reader finds the judge sound: it counts only honest servers that are up, and excuses the same 3 s as after any pause. But a client that refused without asking the groups passed 200 clock seeds under the old judge and the new, so only the tests of the client guard that. The planted bug "a client refuses a command as paused without asking the groups" shows that they do.
