# K83. Seeds of the simulator failed, and were not traced

**State:** open, for five seeds that do not fail at `066d6f8d`

**Found by.** Sweeps of the simulator.

**How it showed.** Commands were unanswered, an honest leader handed over, or servers differed on the clock. No seed forked or lost a command.

**Cause.** Each was run with the program of `066d6f8d`, and read with `--log trace`.

| seed | what the trace shows | cause |
| --- | --- | --- |
| 909101113, 10909100412 | A liar plays `wedge` in a calm, on links down to a half and a sixth of what the world needs. Mates ask the honest leader for inputs, complain, and it hands over. Both pass with `--demanded-links`, and still fail as drawn. | [R30](R30-links-below-the-least.md) |
| 1000000000000000519 | It needs larger links, and passes with `--demanded-links`. | R30 |
| 909101356 | A rider's vehicle is refused at a border again and again. Each copy is answered `Crossing` or `Missed`, for 47 s. | [O31](O31-a-late-client-never-catches-a-circling-entity.md) |
| 3000800010007, 10503115766 | Copies keep being answered `Crossing` at borders that refuse. Some get through, and two commands are left at the deadline. | O31, or [G303](G303-a-backlog-on-a-tiny-budget.md) |
| 100002000000700055 | Agency 0 gets a new key in edition 14, while region 1 stays at 11. A dump of the client shows all 49 commands waiting for that region, which takes none of its copies. | [M501](M501-a-new-key-waits-for-a-newcomer.md), fixed |
| 100002000000710001 | Agency 2 gets a new key in edition 3, while regions 0 and 2 stay at the first. Only region 1 answers it. | M501 |
| 3000000700002 | One server has seconded the last tick before a pause. | [S800](S800-one-server-denies-an-interruption.md), new |
| 30022000000001041 | It had been traced already. | [R500](R500-slices-for-a-chain-to-come.md), fixed |

**Not traced.** 20003000800000008, 2000700010288, 23000000002035, 20002000800000018 and 100002000000000013 pass at `066d6f8d`. The journal does not name the builds on which they failed.
The first and the fourth also pass at `e4d5cb3b`, which wrote them down. A build of `a64dedfb`, for the second, did not finish.

**Tests.** Those of the bugs that are named.
