# A quick loop

**The problem.** In a fresh clone of `89dbdb8d`, on 32 cores, `make demo` compiled for ten minutes and `.ci/run` took 34. The aims were three and twenty.

**The figures** are from single runs on 26 cores that had other work, with a load of 25 to 120. Cargo had four jobs and no debug information in the tests,
and each test program had four threads. So CPU seconds say more than times do. Neither aim was timed on an idle machine.

## Where the time went

`make test` did one thing at a time, and most of those things wait. A whole run of the tests needs about 4,000 s of CPU, which is two minutes of 32 cores.

| part | time, s | CPU, s |
| --- | --- | --- |
| building the tests, after their dependencies | 351 | 1,396 |
| building `baton` alone | 130 | 473 |
| the Python tests, one after another | 712 | 384 |
| the Rust tests on real processes | 617 | 1,381 |
| the Rust tests in made-up time, the programs' times added up | 901 | 2,004 |
| lints, documents, the witness's self-test, the map's tests | 402 | 263 |

## What each change gained by itself

| change | before | after |
| --- | --- | --- |
| the parts run side by side, after the build | 1,978 s, the sum of their times | 712 s, the longest |
| four programs in made-up time at once | 901 s | 247 s |
| two files of Python tests at once | 712 s | 420 s |
| 14 of the server's test programs in one | 167 s of CPU to build | 34 s |
| the Python tests use the `baton-lab` that was built with the Rust tests | three builds of the product's crates | two |
| thin link-time optimisation in `release`, and fat in `dist` | `make build` took 377 s ([allocator](allocator.md)) | 85 s then. Now 1,263 s of CPU, or 325 s with four jobs |

The whole run passed, and took 14 minutes from built test programs, with the Python tests still one after another.
The longest single test is the outsider's, at 204 s.

## What running side by side needed

- **One `baton`.** Each `cargo test --workspace` puts a `baton` with the feature `testing` in `target/debug`, and `cargo build -p baton` puts the product back.
  Parts that did so in turn would replace the program under each other. So one part builds all, the product last, and `lab/suite/programs.py` starts the test programs itself.
  The command line's own tests now run the product too, where they ran the build with `testing`.
- **Ports.** The Rust tests claim a block of ports by listening on its first. The Python tests only looked whether a port was free, and so would have taken
  one from a server that was down on purpose. They now make the same claim. The witness and the evacuation example choose below that range.
- **A sane load.** Real servers share one disk, and too many make each other late ([W59](bugs/W59-drills-held-each-other-up.md)). So their Rust programs still take turns,
  with only two files of Python tests and the witness's self-test beside them. All that only computes runs at `nice 15`.
  A new test program takes its turn with the real ones, unless its package is listed as simulated.

## Not taken

- **cargo-nextest** schedules single tests, which is better. But it gives each a process, which defeats the drills' limit of eight and the audit's shared run,
  and `make test` would need one more tool. It was not tried.
- **One build for both programs.** It would save 550 s of CPU, but the simulator needs the forgeable stand-in signature in `baton-protocol`, and `baton` must not have it.
- **No link-time optimisation in `release`.** The last step takes 86 s of each program's 140 to 185 with four jobs, though thin optimisation spreads over all cores.
  The published figures are of thin builds, and `cargo install` uses this profile, so it stays.
- **A job for each part on GitHub.** Each would build everything again on a small runner.

## Five files of Python tests at once

At `e46d6d56`, `.ci/run` took 25 minutes, and `test-clients` 17 of them, with two files at once. Those tests mostly wait for a world's clock, so a machine of 32 cores now runs five.

| run, once each | other work on the machine | `test-clients` | the whole | outcome |
| --- | --- | --- | --- | --- |
| `66a12daa`, with the libraries built | eight builds and their tests, with a load of up to 440 | 749 s | 26 min | seven tests failed |
| `75312d4e`, in a fresh clone | two builds, and three scripts with real servers at a time | 580 s | 18 min 49 s | all passed |

Four of the seven failed because `baton record --until` exited with 3 for a checkpoint that a busy server had not written, which was a fault of the recorder. Two had expectations that other commits had outdated.
In the last, the world was interrupted by an outage while the load was highest, which is the kind of failure that [K92](bugs/K92-tests-that-need-an-idle-machine.md) describes. It was not traced further.

`test-processes` is now the longest part, at 650 s. Its programs still take turns, since their servers share a disk. K92 and R905 are not mended, and the witness and the outsider still have a runner of faults each.
