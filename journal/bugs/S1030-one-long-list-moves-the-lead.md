# S1030. One long list costs an honest leader its lead, on a link that is large enough

**State:** open

**Found by.** A sweep of the simulator.

**How it showed.** Seed 10950000315 says "honest server 4 handed calm region 1 over". It has groups of seven and no fault but a `frame` liar, and it fails with `--demanded-links` too, so it is not [R30](R30-links-below-the-least.md).
One height took 175 ms. No round failed, and nothing was lost.

**Cause.** The liar's agency gave the leader a list of 262 KB that its mates lacked. They asked for it, and six copies take 159 ms on that leader's link of 9.9 MB/s, or 126 ms on the 12.5 that the world needs.
The leader's probe waited behind them. Its budget is 60 ms, so all complained, and it handed over two heights later. The agency's long lists rest only after they have held a block up.

[Leaders](../accounts.md#handing-over) and [limits](../../docs/limits.md) name such a handover as a price of [accounts](../accounts.md), and the judge allows it in a siege.
But a calm can draw the same liar, and there the judge holds the world to promise 62.

| thought through | why not |
| --- | --- |
| Charge nothing for a height whose inputs had to be asked for | A lying leader and its own agency could then delay every height for free. |
| Have a leader pass a long list on before it names it | It may be the cure, but it delays honest agencies' long lists, and the proposals of other heights still queue behind the copies. |
| Let the judge excuse a calm that has this liar | That changes the check, and not the system. |

None was built.

It needs no small link. Seed 1010000010970003836 has no limit on its links, a latency of 19 ms and a clock at twice real time. Mates must ask the leader for a `hoard` liar's lists at height after height, and it hands over, in 18 of 20 takes.

**Tests.** `one_long_list_costs_no_honest_leader_its_lead_on_the_link_that_it_must_have` is expected to fail. The seed failed in six takes of six, with either size of link.
