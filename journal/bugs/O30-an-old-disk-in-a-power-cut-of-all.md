# O30. A power cut halts a group of four if one disk comes back old, though every server is up

**State:** open

**Found by.** The witness, in seed 90001, in the first run of its power cuts.

**How it showed.** Four servers lost power, and one came back on a snapshot. A mate exposed it within 0.2 s, so it waited to rejoin. The other three were doubtful, and regions and council stood until the run gave up.
Nothing was lost. Promise 30 says that no operator is needed, and only one server was faulty.

**Cause.** Doubtful votes count only among 2f+2, and a server that rejoins has no vote. That is [the chosen rule](../old-disks.md), and `operating.md` states it. But the limits named only a mate that is dead.

**In the simulator.** Seeds 10000002000930000576 and 10000002000930000623 meet it at `cf6b6b27`. A server that had run as twins comes back on one twin's disk, which lacks what the other signed, and a mate exposes it within 0.1 s.
At the end it waits to rejoin in each of its regions, and its three mates, whose disks are whole, are doubtful. Seed 10000002000930000650 got there through [a mistake of the lab's liar](S900-a-lying-newcomer-silences-itself.md).

**What changed.** The limits now name this case, and the list of promises names both. The product is the same: `baton status` names the right servers, though its first advice is to bring back one that is missing.
The witness's round [complains](K86-the-witness-passed-a-halt.md), and then vouches for the other disks, only at f = 1 and only if the old one has been exposed. Otherwise it still demands that the world recovers unaided. [A second reader](../outside-runs.md#a-second-readers-verdicts-on-the-tests-of-counters) found that weaker for promise 30, and as strict otherwise.
Since `421108f7`, a clean reboot of all halts the group in the same way, unless the counters are on another volume than the data.

**A fix seems to exist, and is not built.** The exposed disk signs that it abstains at one height, and that counts only as the fourth beside three doubtful votes. If it is honest it is the one old disk, and otherwise it is the liar,
so a whole and honest voter holds any lock. That is a new kind of certificate for every reader, and has not been modelled.

A first argument that no fix exists had three disks put back, two of them unexposed, in which case that rule loses a block where today's halts. A tester refuted it: promise 217 covers only one such disk.

| rejected | why |
| --- | --- |
| An exposed disk stays doubtful, and is the fourth vote. | A disk that is known to be old would vote. |
| A `--counter` folder on another volume is always a second store. | The service names such a folder. A snapshot of all of a running machine's volumes leaves it doubtful today, and would then let it vote in full. |

So the remedy is `--counter` on another volume together with `--second-store`, by which the operator says that no snapshot includes it. The README said only "or keep each server's `--counter` on another volume", which covers a clean reboot.

**Test.** `a_power_cut_after_which_one_disk_is_old_needs_no_operator`, which is expected to fail.
