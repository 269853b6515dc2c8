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
  with only a few files of Python tests and the witness's self-test beside them. All that only computes runs at `nice 15`.
  A new test program takes its turn with the real ones, unless its package is listed as simulated.

## Four files of Python tests

As tests were added, a cold `.ci/run` on 32 idle cores came to 19.8 minutes. Its longest path was the build, then the Python tests (12 minutes, two files at once), and then the outsider (3).
On a machine with a load of 40 to 100 those tests' times added up to 1,419 s, which is twice 12 minutes too. So they wait for clocks, and not for cores.

| Python tests, on the busy machine | time, s |
| --- | --- |
| two files at once, worked out from that sum | 710 or more |
| four, in pytest-xdist's order, which puts the files with the most tests first | 456 |
| four, the longest first, with the package's tests added and the Rust tests on real processes beside them | 431 |

Every test passed in both runs. More workers would gain little: `test_council.py` alone takes 274 s, and the Rust tests on real processes take about 530 s with four threads,
or by their longest tests at least 230 s with 32. Each worker also adds servers to the one disk. With fewer than 16 cores there are still two.

Two tests in `test_feeds.py` take a minute each, which is their gateway's timeout. That is part of what they test, so it stays. The outsider still runs alone, since a busy machine keeps it from a verdict.

## Not taken

- **cargo-nextest** schedules single tests, which is better. But it gives each a process, which defeats the drills' limit of eight and the audit's shared run,
  and `make test` would need one more tool. It was not tried.
- **One build for both programs.** It would save 550 s of CPU, but the simulator needs the forgeable stand-in signature in `baton-protocol`, and `baton` must not have it.
- **No link-time optimisation in `release`.** The last step takes 86 s of each program's 140 to 185 with four jobs, though thin optimisation spreads over all cores.
  The published figures are of thin builds, and `cargo install` uses this profile, so it stays.
- **A job for each part on GitHub.** Each would build everything again on a small runner.
