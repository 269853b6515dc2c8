# Telling an old disk from a whole one

**Problem.** A snapshot of a server's volume looks like a whole disk. If no mate in reach remembers the lost votes, the server votes again, and with f liars
the region forks ([C2](bugs/C2-an-old-disk-goes-unnoticed.md)). We had a proof that no rule could close this. It assumed that a group must go on by itself after any restart, and that the server has only its disk to go by.

## The rule

`lab/spec/src/old_disk.rs` searches one height of two rounds, with one liar and one rollback.

| a server that cannot rule out an old disk | result |
| --- | --- |
| votes in full when the group cannot do without it | forks in 9 steps |
| waits for every mate, and then votes in full | forks in 9 steps. It passed C2's first test |
| also takes the mates' highest lock | forks in 11 steps: a mate can lock after it has answered |
| counts only among 2f+2 in polkas, or only in certificates | forks in 11 and 12 steps |
| **counts only among 2f+2 in both** | no fork in 373,148 states |

It ends its doubt as a server with an empty disk rejoins, by a nonce. A read of "now" rests on the same overlap of quorums, so a reach is counted by the same rule.
Rejoining with no vote at every start would be safe too, but no group would survive a power cut.

**Where the mark goes.** Stored votes and certificates had to keep their bytes.

- *A field of the vote.* It changes every stored vote, and a certificate's seals would no longer sign one thing.
- *The top bit of the stamp's sequence number.* A liar may have set that in a stored certificate, which would then be invalid. And one stamp covers all of a server's regions, so one halted group would keep it doubtful in all.
- *A fixed sibling at the foot of the seal's Merkle path.* Chosen. It is under the signature, belongs to one vote, and takes 32 bytes only while there is doubt.

Malachite's driver gives all seats one weight. Hiding doubtful votes from it would keep its timeouts from starting, and showing them as nil would end rounds that can succeed. So it sees each as a vote for a block that does not exist, and is given the polka whole.

## The counter

Doubting every start would halt a group whenever one server restarts while another is down. So a counter off the volume says when the disk is whole.

| where | lost by | cost of a flush |
| --- | --- | --- |
| in memory, and beside the key from a stop to the next run (default) | a power cut | 1 µs, against 180 to 200 for the log's sync |
| synced to a second store | nothing | 430 to 480 µs with the log's |

`/dev/shm` is the default because any user has it, and `$XDG_RUNTIME_DIR` ends with a login. The service's `RemoveIPC` empties it, so the service has a folder in `/run`.
The second store is synced after the log, and not beside it. Otherwise a power cut could leave it ahead of a whole log, which is what a rollback looks like.

Blocks a second of one region at `--tick-hz 1000`, with four servers of a debug build, in alternate runs. The machine's load was 38 to 56 on 32 cores. The second store was an overlay on the same device,
and the slow syncs were delayed by strace. "No counter" is the same program with folders that it cannot write.

| a sync takes | no counter | default | second store |
| --- | --- | --- | --- |
| 0.2 ms | 212, 206, 212, 227 | 192, 208, 222, 236 | 216, 221, 214, 246 |
| 2 ms more | 195, 157, 154 | 197, 155, 142 | 93, 90, 77 |

So the default costs nothing that shows, and a second store halves the top speed where the disk sets it. It was not measured on two real devices, nor in a scenario.

**The price of the default.** After a power cut with a dead mate, the group waits for its operators. The old proof shows that this cannot be avoided without a second store.

**A new disk, and an operator's word,** are on the disk itself, since `init-disks` and `trust-disk` may run far from the counter. They hold only while their flush is the log's last. A counter that is ahead overrules both.

**Wrong guesses.**

- A start first flushed such a disk at once, to use the word up. That is needless, since nothing is signed before the first ordinary flush. The extra sync also steered every simulated storm elsewhere:
  L52's seed passed, and seed 3000077015006 failed as in [R70](bugs/R70-seeds-that-still-fail.md), with no disk in doubt. That gap in the simulator is still there.
- A counter may be one flush behind a whole log, if the server died between the two. Two such deaths in a row would make it two, so a start brings the counter level.

## Attacked

Somebody who did not write it tried to fork four real servers. One was put back with its whole counter, as the liar. A second had been down since the snapshot, a third was away,
and the fourth's files were written back in place. A command and a change of the clock were then offered.

| the fourth server's counter | it says | fork of a region or the council |
| --- | --- | --- |
| kept | `rejoining` | none |
| lost in a power cut, with its lasting file kept, put back or deleted; and after one more clean stop and reboot | `doubtful` | none in 4 |
| three ways after a snapshot of the stopped server, whose files' births exposed it too | `rejoining` | none in 3 |
| put back with the machine's memory, which is [the limit](../docs/limits.md) | `voting` | both |

A power cut found a mate dead 13 times: under load, in a pause, after an outage, with one server cut or all, with an empty disk in the mate's place, and with two dead of seven.
Each time `baton status` named the right servers, and its command ended the halt. Power cuts and old disks were also among [the faults of the commands' runs](one-copy.md#attacked).

Reading found two more ways to the limit, which now names them. And by default the lasting counter is beside the key, often on the data's own volume.
So a snapshot of a *stopped* machine brings it back too. Distrusting it there makes every clean reboot as costly as a power cut, and [has since been done](bugs/C2-an-old-disk-goes-unnoticed.md#a-second-readers-verdict-on-what-was-left). No real volume was rolled back.

## Tests that changed

[A second reader](changed-tests-copies.md) has checked these.

| test | before | now |
| --- | --- | --- |
| `a_liar_and_an_old_disk_that_no_mate_knows_of_do_not_fork_the_chain` | expected to fail | the same script passes, with the counter kept, lost, and lost before two starts |
| `…_though_every_mate_answers_and_none_is_locked` | | new. Every mate answers, and one locks only afterwards, so the first three rules above fork. Its last case puts the counter back too, and demands the fork |
| the other tests of `rollbacks.rs`, and all that use `testing::start` | no counter | a counter that is rolled back with the disk, so the mates must still expose it |
| waits and counts of `voting` in `downloads.rs`, `history.rs` and `recovery.rs`, the simulator's judge, and two lines of the witness | `voting` | `voting` or `restoring`, which is what `voting` meant. M117's own test still waits for `voting` |
| the simulator | no counter | a second store. Where a disk is rolled back or loses its tail, the counter is kept, lost or rolled back too |
| the drills, the outsider and the witness | no counter | the default, with the same limits. Their faults leave the machine's memory alone, so it serves as a second store. It now exposes their old disks before a mate does. `old_disks.rs` covers its loss |

## The finer rules at format 10

| option of `baton serve` | when it is written | default | in the service |
| --- | --- | --- | --- |
| `--run-folder` | at each flush, with no sync | `/dev/shm/baton-UID` | `/run/baton` |
| `--counter` | at a start and at a stop | the key's folder | `/var/lib/baton-counter` |

Keep the `--counter` folder on another volume, and out of every snapshot of the data. On the data's own volume it vouches for nothing, so the server is doubtful after each reboot. If a folder cannot be written, the server warns, and is doubtful after a crash or after a reboot.
It also holds a copy of the amendments, from which a new disk learns its mates' present keys and addresses.
In a container, mount both from the host. A login session's end may empty `/dev/shm` (`RemoveIPC` in `logind.conf`).

With `--second-store` the `--counter` folder is synced at each flush, so a power cut leaves no doubt and never needs an operator. It must be on another volume than the data,
and [each vote then waits for two syncs](../docs/sizing.md#the-disk). It also stops a server whose machine was put back with its memory: start that one again.

A copy is known by its files' times of birth. So a reboot, a new container on the same volume, a `chown`, or a `mv` within one file system is no copy.
Nor is a snapshot of the whole volume, or a copy on a file system that records no births: [the counter](../docs/operating.md#the-counter) is for those.
