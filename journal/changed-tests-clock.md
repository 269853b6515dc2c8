# A second reader on the clock's changed tests

Somebody who wrote none of these changes has read each against the check that it replaced.

| change | was the old check wrong? | is the new one as strict? |
| --- | --- | --- |
| `a_pause_that_one_server_holds_spreads_though_a_receipts_signer_has_left` no longer asserts that the lone server holds the pause | Yes. The line described the old rule, by which receipts made a holder. | Not alone, since it now passes if nobody takes the pause. Together with `a_pause_that_one_server_holds_spreads_though_a_server_that_pledged_has_left` it is stricter: that one asserts a lone holder, and demands that all come to hold its pause. |
| `a_leader_that_has_followed_a_much_faster_rival_schedule_keeps_the_lead` has a real leader | Yes. It played a leader that proposes eight ticks, and so could not see a fix on the leader's side. | Yes. It has the same speeds, still demands no change of leader, and adds two other winners and a demand for progress. Its round trip is measured but not applied, so it did not cover the mates' excuse. A new test does ([L13](bugs/L13-rival-schedule.md)). |
| The deaf server in `servers_that_each_missed_another_change_come_to_hold_one_schedule` hears receipts | Yes. With one server off and another deaf, no change can come into force now. | Yes. It still asserts that the servers hold three different schedules, and then one. |
| The simulator does not call the clock settled while a pledge is open | Yes. Such a change may rightly come into force after the healing. | Yes. The excuse lasts only while an honest server in service is bound, and being bound for longer than a recovery may take is a new failure. It missed changes that still lacked receipts ([M72](bugs/M72-schedules-between-inspections.md)). |
| Commands that the judge orders late have 15 s from the order ([the first check](changed-tests-simulator.md)) | Yes. | Yes. The deadline is the later of that and the backlog's own, and is capped. Nothing is ordered until every backlog is answered, so none gains time. |
| Blocks that come once the world has settled end the excuse of `is_outage` | Yes. | Yes. It is one more condition on an excuse, so it can only fail more runs. |

The change to the judge in M72 is this reader's own. Another reader, who wrote neither, has checked it and one more.

| change | was the old check wrong? | is the new one as strict? |
| --- | --- | --- |
| The judge notes the highest schedule after each honest server's turn ([M72](bugs/M72-schedules-between-inspections.md)) | Yes. In seed 3000076004011 too, a pause that all four servers had taken was outranked just before a true refusal. With the change that run is the same up to there, and passes. | It was not. A pause whose holders had died excused refusals for good. Now it does so for three seconds ([M80](bugs/M80-a-dead-pause-excuses.md)). That a new schedule unsettles the clock excuses only what an inspection at that moment would have. |
| The clock's seeds go on until one has met an interruption (`seeds.rs`) | Yes. Whether 200 short storms hold an interruption is chance, and says nothing of the system. | Yes. The same 200 must pass, and so must every further one that is run. It still fails unless some run has met an interruption and passed. It would no longer notice their becoming up to five times rarer. |

M80 and [M81](bugs/M81-restored-before-a-hurry.md) are that reader's own changes to the simulator, and have had [a second reader](changed-tests-simulator.md#m80-and-m81).
