# Fewer blocks in a late group

## The problem

At full size a calm group made 280 blocks for 400 ticks, on machines that were 70 to 90% busy. A late leader has two heights in flight, and proposed ahead as soon as one tick was due.
So a group spent whatever it was spared on more votes and packets, and the machines stayed full. [An earlier trial](short-of-cpu.md#what-failed) of this had shown nothing, on an overloaded machine.

## The options

Both apply only while the group's heartbeats wait in queues, and not after a heavy block. The world is `one-border`'s without its crowd, for 7 s, with 40 servers and their clients on 6 cores of a busy Xeon.
Each column is one turn of three audited runs, in this order, of one program with a switch. Times are the p50/p99 handoff in ms. A transfer takes up to 50 more.

| | first | second | third | changes of leader | failed rounds |
| --- | --- | --- | --- | --- | --- |
| ahead with one tick, as before | 308/1,300 | 210/587 | 245/902 | 89, 74, 87 | 7, 2, 5 |
| never ahead | 250/754 | 204/510 | 212/531 | 105, 90, 112 | 0, 0, 11 |
| ahead only with two ticks | 206/1,018 | 171/420 | 215/781 | 69, 66, 84 | 3, 1, 1 |

Both beat the old rule in every turn, but one rule's runs differ by as much as the rules do. The last sent 5 to 9% fewer packets. It was built because it holds a tick back by one tick at most,
where never going ahead would cost distant groups half a height. Its p99 was worse than that rule's in two turns.

Among queues, followers then expected a block that was proposed ahead no sooner than its second tick allowed. In the runs above they did not expect one at all, which gave a late leader a round trip more.
`a_leader_that_is_20_ms_late_is_replaced_however_overloaded_its_mates_are` then failed, so that was narrowed. The narrower rule has not been timed.

**It was taken out again.** That test still failed: among queues of 170 ms, a leader that was 20 ms late led for 77 ticks, where the bound is 50. The cause was not traced.
The rule is in the commit "Propose ahead only two ticks at a time among queues". It is worth trying again, once such a leader is replaced as soon.

## What was not changed

The lead still moves in a lasting overload. With [sketches](sketches.md) an heir need not execute a heavy block after its builder, and [keeping a late leader](terms.md#settling-in-an-overload-which-was-taken-out) had saved no time.
