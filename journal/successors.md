# Successors

## The problem

`replace` and `admit` had a change of seats enacted before their new server ran. Until it came, its groups and the council were between two rosters, and everything else waited or took a risk.
A later bill cut the council's wait short ([M717](bugs/M717-a-bill-ends-the-councils-wait.md)), a mistyped address could not be mended ([M1020](bugs/M1020-a-mistyped-replacement-cannot-be-mended.md)), and no agency could be expelled ([C621](bugs/C621-no-expulsion-while-a-newcomer-is-awaited.md)).

## The rule

Both now list their new servers as [standbys](standbys.md), and *promise* them their seats. A promise changes no group. A standby that has some is a *successor*, and claims them by a takeover once it runs.

| who | what it does | why |
| --- | --- | --- |
| The agencies | They sign a promise as they would the change of seat, and it must be as sound. | The claim needs no further signature, so nobody need be awake when the server starts. |
| A member that stays | It signs its word for the successor each second, if its group is at work or could be in a pause, and it has the history. | The claim then proves that the successor runs, reaches its groups, and joins none that has halted. |
| The successor | It sends the council the word of f+1 of each group, with the closings. It may take no other seats. | It is the same bill as a standby's, so it voids no draft. |
| Every reader | It drops a promise when that seat changes hands, or its server is seated or retired. | A promise that its signers did not mean any more cannot be claimed. |

Replacing the same server again retires the earlier successor. `baton amend status` is not whole while a promise is open, and `baton branch` counts a server whose seats are all promised as retired.
`admit` is one reconfiguration, where it was two so that the agency need not wait for its own servers.

Promise 247 said: "A newcomer has five minutes, after which the seats pass to it all the same." That now holds only from its claim. The price is that a leaked key of a server is retired only once its successor runs.

## The waits that stay

A claim proves that the successor runs, and not that it has caught up: a replica needs an edition that names it. So each region still waits for its newcomers to be ready, and the council for its own.
A server can die just after its claim, or after a `move` has named it. Without `newcomer_ticks` it would then block its groups' amendments for good, and without early terms a leaked key would outlive its `rekey`. So neither was deleted.
For the same reason the rules still allow an amendment that gives a seat at once, which `move`, `relocate` and `expel` do for servers that answer.

| option | why not |
| --- | --- |
| Two signed steps, of which the last `approve` submits the second once the server answers | It needs no new clause. But with `--no-wait` nobody is left to submit it, and any other amendment voids it. |
| A successor catches up as a learner before it claims, and regions adopt at once | That would end the waits. It needs learners beside a roster that may change meanwhile, in every replica, link and share, and was not built. |
| Every change of seat to a standby is a promise, with no new clause | Stored amendments would mean something else. |

## A retired server, and a standby's health

A server that came back after a takeover was turned away by all, and said that it was cut off. Each mate that it had now allows it one link for 2 s, reads nothing from it, and sends it the amendments up to the one that retired it, with the closings.
It then deletes its replicas and says `it is retired`. Mates do that once in each run, until the group next changes, and not if another server has its address.

A standby says `ok` while it hears a quorum of the council that claims no later edition. One that has lost the amendment that seated it is told of it as its links come up, so it cannot take itself for a standby.

## Checks

[The model](../lab/spec/src/successor.rs) has a liar, a lost disk and a stolen key. `crates/server/tests/node/successors.rs` plays servers in made-up time, and the simulator's seeds from 2.75×10^12 claim seats in storms.

| test | change |
| --- | --- |
| `the_council_bears_a_fault_after_a_bill_has_ended_its_wait_for_a_newcomer` | It is now `the_council_enacts_and_bears_a_fault_while_a_successor_has_yet_to_start`, with the same faults and times, and the amendment that `replace` now makes. It demands more. |
| The tests of M1020 and C621 | They are no longer expected to fail. The first also mends the mistake. |
| `leavers.rs`, `a_newcomer_does_not_count_as_voting_until_it_has_its_seat`, and the last step of `an_unsound_amendment_is_refused_with_the_reason` | Their drafts give the seats at once, which leaves the groups as a successor does that dies after its claim. They demand the same. |
| Replacing a seat of the council in a pause | It demands whole groups before the resume, three times over. |
| The helper `replace`, and the drill that replaces two servers | A replacement is two editions. |
