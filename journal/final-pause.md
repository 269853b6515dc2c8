# When a pause is final

**Replaced in part.** Since [the one vote was removed](two-votes.md), 2f+1 answers are enough in a group of four too. What each server must say is still as below.

**Problem.** [M715](bugs/M715-a-liar-moves-a-final-pause.md): since [the one vote](one-vote.md), a liar and one honest server can level the clock. A quorum's word was still taken to show that a pause would stay.

## Why three answers cannot be enough

Say that A precommits a block beyond the pause, B has not seen it, and C is dead. The block may have a certificate, for all that a reader can tell, so reads of "now" wait for it. The clock must be levelled on the leader's signature and A's.

Now say that C is only slow, and that the leader lies. It, B and C tell a director that they have backed nothing, while A is silent. The council sees the same two signatures, and must do the same.

## Options

Only the last was built. The rest were reasoned through.

| option | why not |
| --- | --- |
| Level only with a polka or a commit | With one server dead and no liar, a late pause can leave the world unreadable until the resume. |
| Leases: a server backs only ticks that two mates have cleared | It would make a timely pause final with a server down. But round 0 would depend on fresh leases after each resume, step and leap, and they would have to be on disk. A late pause overruns them, and would need the rule below anyway. |
| Signed clearances, which close the pause in a second step | It is the only one that is always final with three. It needs two new signed messages, and a new way to end a lone lock. That is a second consensus beside the council. |
| **All four must answer** | No vote, hop or byte between servers changes. |

## The rule

A region is named unless enough of its servers have the pause on disk, and say that they have never proposed or voted for a block beyond it. That is all four, or 2f+1 in a larger group, where a frontier takes a polka.
It holds for planned pauses and steps too, which a quorum's hearing used to settle.

"Never" takes some care (`agreement/backing.rs`):

- A replica keeps the furthest tick over all heights, since a block that lost is still a frontier.
- After a crash it may have proposed at four heights above its log, and after a rejoin anywhere up to its fence. It assumes two blocks of 40 ticks beyond that.
- In a pause, every seat that is clear logs a rest, as only the leader did. So a pause stays final when the servers are switched off.

`lab/spec/src/final_pause.rs` finds a counter-example when any of six parts is dropped. It has no ticks, so only scripts check the 80.

## Costs

A group of four is named while one server is silent, and if the pause falls within about 85 ticks of a restart that was not made at rest, as after an outage or an upgrade. The pause is in force all the same.
A leader that is not clear logs no rest, and so loses its round if it is switched off.

These figures are of `bb1209c0`, where the rule was first built. With four real servers and four regions:

| case | the command took | regions named |
| --- | --- | --- |
| calm | 2.0 s | none |
| all stopped, or killed, two seconds into the pause, and started again | | none |
| all stopped at once when the command returned, before they had rested | | all, after the restart |
| one dead, or frozen | 2.0 s, or 2.5 s | all, and none once it was back |
| one restarted as the command began | 2.1 s | all, also after `step 20`, and none after `step 100` |

The simulator's judge now fails a run in which a pause moves after a client has named no region. 410 new seeds with clocks and liars passed, with 48 such pauses and 37 leaps.
No liar there was written to save a signature for later, so the attack itself is only in the scripts.
