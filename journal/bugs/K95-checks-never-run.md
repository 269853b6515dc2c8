# K95. Some checks have never been run

**State:** open. It is a gap in the tests, and no failure is known.

**Found by.** A reader of the journal, in [older faults](../older-faults.md).

None of these was run for this entry.

| never run | what comes nearest |
| --- | --- |
| the scripts of consensus, and the fuzzer, on shared chains | `crates/server/tests/node/chains`, and the simulator's large crews |
| the systemd units | `systemd-analyze` |
| real TAK or QGIS | taky, pytak and GDAL |
| a real rollback of a volume | data folders that are put back |
| checkpoints of several chunks in the simulator | `crates/server/tests/servers/downloads.rs`, in made-up time |

**Tests.** None is expected to fail, since there is no failure to show.
