# G304. A change of the clock restarts the wait for a lying leader in a region that it does not retime

**State:** open

**Found by.** A sweep of the simulator.

**How it showed.** Seed 10503112908, a calm with groups of seven. A forger led region 0, and proposed a block whose commands it did not supply. The region had no block after 2.9 s, and a read timed out. No answer was wrong.

**Cause.** Such commands are awaited for about 1.7 s. One mate gave up then, and it was the only one with no seat in region 1. A resume had come after 1.3 s, and retimed the tick that region 1 awaited.
By reading, `Node::steer_replicas` asks whether any of the server's replicas is retimed, and `Peers::note_new_schedule` then gives the leaders of all of them their time afresh.

**Fix.** None has been tried. The moment of retiming should be each replica's own.

**Cost.** One more wait for each change that retimes any region on those servers. It takes f+1 agencies to make one.

**Tests.** `a_resume_gives_no_more_time_to_a_lying_leader_whose_tick_was_due_before` is expected to fail.
