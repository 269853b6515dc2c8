# G304. A change of the clock restarts the wait for a lying leader in a region that it does not retime

**State:** fixed

**Found by.** A sweep of the simulator.

**How it showed.** Seed 10503112908, a calm with groups of seven. A forger led region 0, and proposed a block whose commands it did not supply. The region had no block after 2.9 s, and a read timed out. No answer was wrong.

**Cause.** Such commands are awaited for about 1.7 s. One mate gave up then, and it was the only one with no seat in region 1. A resume had come after 1.3 s, and retimed the tick that region 1 awaited.
`Node::steer_replicas` asked whether any of the server's replicas was retimed, and `Peers::note_new_schedule` then gave the leaders of all of them their time afresh.

**Fix.** Each crew keeps its own moment of retiming (`group/src/rescheduling.rs`).

**Cost.** None.

**Tests.** `a_resume_gives_no_more_time_to_a_lying_leader_whose_tick_was_due_before` is the seed. `a_silent_leader_gets_no_more_time_from_changes_that_retime_only_another_region` needs no luck: without the fix its leader outlasts 2 s, and with it 287 ms.
