# Fuzzing

`make fuzz` runs each target of `fuzz/` for ten minutes (`FUZZ_SECONDS`, `FUZZ_JOBS`), with overflow checks and debug
assertions. Seeds are cut from a true run of a small world. A mutation would die at the first hash or signature, so
`mend.rs` makes those good again, with only the keys that the target's attacker holds.

Each target ran ten minutes clean, on one core at low priority, while the machine's load was about 100 on 32 cores.

| target | what it feeds | what must hold, besides no crash | runs | edges |
| --- | --- | --- | ---: | ---: |
| `frames` | the transport's framing | the same frames however the bytes are cut; bounded memory | 21,431,908 | 86 |
| `peer_frames` | a server's frames into a live group of four | the honest go on, agree, and are not convicted | 29,084 | 8,977 |
| `signed_frames` | single messages and whole proposals, under one server's and one agency's keys | the same | 7,170 | 9,551 |
| `certified_frames` | the same, under a quorum's keys |  | 6,670 | 9,900 |
| `requests` | a client's requests into that group, commands signed | the group goes on and agrees | 9,274 | 7,950 |
| `responses` | responses into a `Session` and a `Mirror`, raw or certified | no gap or rewind | 216,371 | 5,771 |
| `gateway` | HTTP, JSON and gRPC bodies into a gateway whose servers are down |  | 538,194 | 15,388 |
| `disk` | writes, cuts, misplaced sectors, removals and renames on a true disk | the server starts, and comes to vote | 3,601 | 9,698 |
| `checkpoint` | `Region::restore`, then some blocks | as for `stage` | 1,124,857 | 3,339 |
| `stage` | `Region::stage` | repeatable; a replica restored from its checkpoints keeps step | 609,284 | 3,292 |
| `world_file` | the world file | what is accepted survives being written and read | 330,417 | 3,494 |
| `small_files` | cards, keys and population tables |  | 149,133 | 2,683 |
| `scenario` | a scenario and a `--set`; small worlds are built |  | 195,057 | 7,272 |
| `recording` | a recording's file |  | 195,680 | 1,675 |
| `entries` | certified histories into the audit |  | 341,977 | 4,312 |

**It found no bug in Baton.** That says little of the five targets that start a group for every input: they made only
some thousands of runs each, and want hours on an idle machine. TLS and HTTP/2 are left to their libraries. Entries
inside the log are not mutated under a good check, since only the server's own key can make one.

**It found two in its own targets.** Both got an honest server convicted. Seeds held honest servers' signatures from the
run that they were cut from, and in another run those are forgeries that no attacker could make. Now another's seal is good
only if it was overheard in the same run. The second was the same thing, by way of frames that decode only in part.
