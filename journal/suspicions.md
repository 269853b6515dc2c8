# What became of the review's suspicions

The review of `b7cb232` ended with things that its readers suspected and had not shown.

| suspicion | outcome |
| --- | --- |
| `baton send` does not say that a command may yet apply, after `ClockSetBack` or `Trimmed`. | True, and fixed with O8: every error after the signing is an unknown outcome. |
| A watch's cursor does not name its world. | True: G23 and G37. |
| Python calls a change of the clock unavailable if the gateway dies during it. | True: G24. |
| A liar's old checkpoint can fail a snapshot of "now". | True: O10 and O12. |
| Whoever passes an amendment on can swap its closings. | True: M30. |
| A branch makes retired servers members again. | True: M31. |
| `baton amend submit` trusts unsigned reports. | True: M32. |
| `baton amend sign` signs for a server whose key another has. | True: M33. |
| `baton status` exits with 0 while one replica is stalled. | Fixed with O9: it shares `ReplicaStatus::trouble` with `/healthz`, and a stall is a trouble. |
| The marker of `init-disks` is not synced. | Fixed with T11: it is written like every other file. |
| A long recording cannot be resumed in time. | True: M34. |
| Rot in an older checkpoint is never mended. | True: S15. |
| After a fork, the simulator would not see harm to a sound region. | True of the judge, and nothing was behind it. It now demands that every other region's chain, checkpoints and motion are sound (`check_sound_regions`). |
| A lagging replica waits about 10 s if its requests for blocks are lost while the link stays up. | True: C32. |

Each name has its file in [`bugs/`](bugs/README.md).
