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

Those runs found no bug in Baton, which said little of the five targets that start a group for every input. Once they were faster,
`disk` **found one** (`bugs.md`: a stray file).

TLS, HTTP/2, PEM files and the map's backdrop are left to their libraries. Entries inside the log are not mutated under a good check,
since only the server's own key can make one. The line between a drill's drivers and its judge has no target, though `entries` reads the entries and
blocks that it carries. The gateway's headers, and so its token, had none until `7edb2dd`.

**It found two in its own targets.** Both got an honest server convicted. Seeds held honest servers' signatures from the
run that they were cut from, and in another run those are forgeries that no attacker could make. Now another's seal is good
only if it was overheard in the same run. The second was the same thing, by way of frames that decode only in part.

## Why five targets were slow

Most of it was the busy machine. For the rest, the guess was the cost of starting a group, and that a running one could be
copied. Malachite's driver cannot be cloned, and there were other causes. `7edb2dd` deals with three:

- **Nine inputs in ten are nothing new.** The mutation falls on a signature that is then mended, on a step with no receiver, or on bytes that do
  not decode. Every input is still decoded and mended, but a case is played to a group only once in a process (`played.rs`).
- **Tracing comparisons took a third of the time**, and nearly all were the group's own. These five are built without it.
- **Ranking the inputs** took up to 45% of what was left, in `disk`. These five run with `-entropic=0`.

One run each, of 30 s from the same seeds, on a shared machine, so the figures are noisy. A case that is played still costs 5 to 11 ms.

| target | runs before | runs after | of those, played | edges before | edges after |
| --- | ---: | ---: | ---: | ---: | ---: |
| `peer_frames` | 2,129 | 25,040 | 2,700 | 8,594 | 9,479 |
| `signed_frames` | 2,434 | 30,016 | 3,100 | 9,607 | 10,255 |
| `certified_frames` | 3,082 | 30,296 | 3,100 | 9,916 | 10,539 |
| `requests` | 6,929 | 89,934 | 6,500 | 8,179 | 8,580 |
| `disk` | 2,157 | 23,182 | 3,600 | 10,038 | 10,183 |

The second build is also of slightly later code, so its edges are not quite the same set.
