# W5. Commands pile up behind a chase

**State:** open

**How it showed.** The outsider's seed 9402 broke L3 on a very busy machine. An entity crossed about once a second, which was about the round trip. Five of a client's commands for it applied in 19 s, where each hit had applied fifteen before.
In made-up time, with a crossing every three ticks and an uplink of 110 ms, 430 of 600 commands wait. With ten ticks and 700 ms, none has applied after 35 s.

**Cause.** Since [G21](G21-slow-chase.md), a queue that chases its entity sends one command at a time, and it goes on chasing for as long as each command sees the entity move (`commands/queue.rs`). Why the last case gets nothing through has not been traced.

**Fix.** None yet. Each try could carry a run of commands.

**Cost.** None.

**Tests.** `a_stream_of_commands_keeps_up_with_an_entity_that_crosses_as_often_as_an_answer_comes` is expected to fail.
