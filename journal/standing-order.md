# A standing order to resume

## The problem

After an outage of everything that is longer than `outage_s`, the world waits until f+1 agencies sign a resume. At three in the morning that calls out two operators.

## The rule

f+1 agencies can sign that resume in advance, as a motion. The entry keeps the order, and the council's next-entry rule carries it out, so no seat has a choice (`protocol/src/clock/standing_order.rs`).
It is off until signed, since the exercise may otherwise restart while its people are still in the dark.

| it waits until | why |
| --- | --- |
| The council has sat for `outage_s` with no long gap between entries | The regions come back and show how far they had got. |
| The schedule has no pause after the tick that was reached | A resume cuts off the later spans. A pause for 17:00 that an outage had hidden would be lost, and a step would run for ever. |
| No catch-up is planned, no recorder holds the world, and no upgrade waits for a resume | Those are the agencies' later word, or a stop that a resume does not end. |

It takes no motion's number, and a pause that was drafted in the outage can still be signed afterwards. It takes effect 6 s after its entry's time, which is more than a lying proposer can misdate one.

A pause or step that was drafted in the outage and is carried within those 6 s calls the resume off. Later, a pause stops the world where it then is, and a step is refused.
A catch-up is refused while an order stands and the world is not interrupted. At first it was confirmed, and played nothing, since the order had given up its ticks and had left its number free.

## Options

Neither was built.

| option | why not |
| --- | --- |
| Resume, and keep the planned pauses | A pause is fixed to a tick, so 17:00 would come late by the whole outage. Only the director can say whether that is wanted. So a world that always has its next pause planned never resumes by itself. |
| A gateway that resumes, and another that countersigns | It needs two agencies' gateways to survive the outage, and its motion voids any that directors are signing. |

## Checks

`crates/server/tests/node/standing_order.rs` has two outages in a row, four kinds of hidden pause, the withdrawal, and a pause, a step and a catch-up that race the resume.

[The clock's model](../lab/spec/src/clock.rs) lets the order fire in any entry, and lets motions from the outage come afterwards. It finds a counter-example if the order ignores a pause or a planned catch-up, if it does not raise the mark, or if an overtaken catch-up is carried.
It has two motions in the plain case, and one with plans, delays, colluders or a slow crew: with two, the search had not ended after 100 s of CPU. It has no steps, which are pauses to the order.
The simulator does not play it. A director that gave the order in long storms is in the history, just before "Take the standing order out of the simulator again". It is unfinished: the order fired in none of 40 seeds that were counted.
In seed 3500000000026 it did fire, and the next entry rightly refused an overtaken catch-up. The simulator's client failed the run, since its `on_error` does not yet expect that refusal.
