# W5. Commands pile up behind a chase

**State:** fixed

**Found by.** The outsider.

**How it showed.** The outsider's seed 9402 broke L3 on a very busy machine. An entity crossed about once a second, which was about the round trip. Five of a client's commands for it applied in 19 s, where each hit had applied fifteen before.
In made-up time, with a crossing every three ticks and an uplink of 110 ms, 430 of 600 commands waited. With ten ticks and 700 ms, none had applied after 35 s.

**Cause.** Since [G21](G21-slow-chase.md), a queue that chased its entity sent one command at a time, for as long as each command saw the entity move (`commands/queue.rs`).
And with a long round trip each try was set off by a crossing, and left out the other region, which had yet to answer the last. So the tries fell in step with the entity.

**Fix.** Every answer in a chase lets the next try carry one more command, so the tries double with each hit, and shrink again as they miss. A try waits until every region that is running has answered the last,
and then goes to them all. Eighty pairs of crossing time (1 to 30 ticks) and uplink (0 to 1 s) now leave nothing unanswered.

**Cost.** A try spends budget for all its commands in up to four regions. It is never longer than the commands that the chase has already got through, plus one.

**Tests.** `a_stream_of_commands_keeps_up_with_an_entity_that_crosses_as_often_as_an_answer_comes`.

**Attacked.** A halted region could stop a chase for good: [W10](W10-chase-waits-for-a-halted-region.md). Order and answers held with rejections and a retirement in the middle of a run (`tests/session/chases.rs`),
and the agency's other entities waited about as long as beside a parked one. A try was no longer than one list, so with `commands_max` of 2 or 8, or a slow uplink and a small budget, a fast stream still outran a chase ([R62](R62-short-lists-lose-a-chase.md)).
