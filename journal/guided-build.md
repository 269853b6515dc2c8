# Packages are built by counts that are in the repository

**The problem.** A [guided build](cold-code.md#what-won-a-profile-guided-build) was the largest known saving of CPU, and no package had it. Its counts came from a run of 40 servers on the builder's machine, which needed root and was never the same twice.

**The choice.** The counts are a file of 1 MB, `.cargo/baton.profdata.gz`. The profile `dist` is compiled by them, in `make build` and `make package`, with no tool beyond Rust's own. `make guide` counts anew.
It plays `field-feeds`, `field-stampede` and the small rehearsal, so that recorders and gateways are counted too. Functions that never ran are left out of the file, or the compiler would make them small and slow.

**The gain is 13% of a server's CPU.** Half of 24 servers ran each build of `523be3f9`, both with fat LTO, and four audited runs rotated them. Each server had its full-size load, in a scenario that was not counted, and they shared six cores of a busy machine.
The guided half took 0.877, 0.854, 0.860 and 0.899 of the other's CPU time. The counts were from `95c0349d`, eight commits earlier, and were made in another folder.

## What it costs

- The program is 43 MB, where format 11's was 39.
- The counts go stale. A function whose shape has changed is compiled unguided. A new version of Baton, Rust or a library renames every function above it, and nothing warns of that. So run `make guide` before a release.
- `cargo build --release` is not guided, since functions' names depend on the profile. Nor is most of the lab, whose feature `testing` renames them. **A scenario with a split runs the lab's own server, so the peak's figures lack this gain.**
- Loads, exports and the audit were not counted, and were not timed. Two builds of one commit were not compared byte for byte.

## What failed

Counters in a mapped file (`%c`) would have let the lab kill its servers as usual. But such a file lacks the counts of indirect calls, and `llvm-profdata` refuses it as truncated. So the servers are asked to stop.
The counts were made by the script's steps, run by hand with a lab that was already built. `make guide` has not been run as a whole.
