# Fuzzing

`make fuzz` runs each target of `fuzz/` for ten minutes (`FUZZ_SECONDS`, `FUZZ_JOBS`), with overflow checks and debug
assertions. Seeds are cut from a true run of a small world. A mutation would die at the first hash or signature, so
`mend.rs` makes those good again, with only the keys that the target's attacker holds.

Each target ran ten minutes clean at `ba050af`, on one core of a busy machine, from the corpus of ten minutes at `ae8a1e2`. `gateway` needed a second try: the first
was ended by a signal after eight minutes. Six more runs showed which, as one of them died of `SIGPIPE`. A Rust program ignores that, but a fuzzer did not (`6a5abc5`).

| target | what it feeds | what must hold, besides no crash | runs | edges |
| --- | --- | --- | ---: | ---: |
| `frames` | the transport's framing | the same frames however the bytes are cut; bounded memory | 39,844,863 | 88 |
| `peer_frames` | a server's frames into a live group of four | the honest go on, agree, and are not convicted | 961,951 (91,200 played) | 11,068 |
| `signed_frames` | single messages and whole proposals, under one server's and one agency's keys | the same | 549,208 (106,000 played) | 11,800 |
| `certified_frames` | the same, under a quorum's keys |  | 648,453 (108,500 played) | 11,993 |
| `requests` | a client's requests into that group, commands signed | the group goes on and agrees | 1,000,742 (101,100 played) | 9,487 |
| `responses` | responses into a `Session` and a `Mirror`, raw or certified | no gap or rewind | 2,409,234 | 6,010 |
| `gateway` | HTTP, JSON and gRPC bodies into a gateway whose servers are down |  | 358,404 | 16,944 |
| `disk` | writes, cuts, misplaced sectors, removals and renames on a true disk | the server starts, and comes to vote | 553,299 (65,300 played) | 10,706 |
| `checkpoint` | `Region::restore`, then some blocks | as for `stage` | 7,628,635 | 3,752 |
| `stage` | `Region::stage` | repeatable; a replica restored from its checkpoints keeps step | 2,479,508 | 3,662 |
| `world_file` | the world file | what is accepted survives being written and read | 4,117,593 | 4,039 |
| `small_files` | cards, keys and population tables |  | 793,636 | 2,964 |
| `scenario` | a scenario and a `--set`; small worlds are built |  | 2,328,528 | 8,637 |
| `recording` | a recording's file |  | 1,458,794 | 2,197 |
| `entries` | certified histories into the audit |  | 3,637,154 | 4,754 |

The first ten-minute runs found no bug in Baton, which said little of the five targets that start a group for every input: they made only thousands of runs.
Once they were faster, **they found two** (`bugs.md`): `disk` a stray file, and `certified_frames` a hang.

Three targets ran again for six minutes each once they covered the pacer's stamps, the pieces of heavy frames, and summaries. They found nothing: `frames` in 5,155,927 runs with 186 edges,
`packed` in 3,190,822 with 7,520, and `responses` in 996,965 with 8,523.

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
