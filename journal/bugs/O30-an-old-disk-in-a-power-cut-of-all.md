# O30. A power cut halts a group of four if one disk comes back old, though every server is up

**State:** open

**Found by.** The witness, in seed 90001, in the first run of its power cuts.

**How it showed.** Four servers lost power, and one came back on a snapshot. A mate exposed it within 0.2 s, so it waited to rejoin. The other three were doubtful, and regions and council stood until the run gave up.
Nothing was lost. Promise 30 says that no operator is needed, and only one server was faulty.

**Cause.** Doubtful votes count only among 2f+2, and a server that rejoins has no vote. That is [the chosen rule](../old-disks.md), and `operating.md` states it. But the limits named only a mate that is dead.

**What changed.** The limits now name this case, and the list of promises names both. The product is the same: `baton status` names the right servers, though its first advice is to bring back one that is missing.
The witness's round now vouches for the other disks, only at f = 1 and only if the old one has been exposed. Otherwise it still demands that the world recovers unaided. [A second reader](../outside-runs.md#a-second-readers-verdicts-on-the-tests-of-counters) found that weaker for promise 30, and as strict otherwise.
Since `421108f7`, a clean reboot of all halts the group in the same way, unless the counters are on another volume than the data.

**Why no fix exists without a second store.** A, B and C are doubtful, and A has shown D that it is old. In another history B, C and D committed a block that A missed, and all three were put back.
A holds only D's stamp. The four hold the same in both, and promise 36 says that the second group halts and loses nothing. So the first must halt too.

| rejected | why |
| --- | --- |
| An exposed disk stays doubtful, and is the fourth vote. | A disk that is known to be old would vote, and the second history would lose its block. |
| It signs only that it abstains, and the other three then count as sure. | The same loss. |
| A `--counter` folder on another volume is always a second store. | The service names such a folder. A snapshot of all of a running machine's volumes leaves it doubtful today, and would then let it vote in full. |

So the remedy is `--counter` on another volume together with `--second-store`, by which the operator says that no snapshot includes it. The README said only "or keep each server's `--counter` on another volume", which covers a clean reboot.

**Test.** `a_power_cut_after_which_one_disk_is_old_needs_no_operator`, which is expected to fail.
