# R135. Beside a fork, the audit takes a command that applied for lost

**State:** open

**How it showed.** Seed 10089011151. Two colluders fork region 0, and the audit says that a command which region 1 acknowledged at tick 52 "is not in that tick". It is in that tick: the audit's own replay applies it there.
So nothing was lost, and the client was told the truth.

**Cause.** The fork left the entity alive both in region 1 and in the branch of region 0 that the audit read, and both got the command (see A67). At tick 52 region 0 rejected it as impossible, and region 1 applied it.
The audit keeps only a command's first final answer, which here was region 0's, and compares the acknowledgement with that. It also reports, at region 1 and tick 52, that the command applied though it "had been rejected for good".
The simulator's judge allows for a first answer in the forked region only if the command *applied* there too (`check_sound_regions`).

**Fix.** None has been tried. The judge could take that second report, for the same command, region and tick, as proof that the command applied, as it takes `AppliedTwice`.
That changes a judge, so it needs a second reader. Better still, the audit would compare an acknowledgement with every place where the command applied.

**Cost.** A recording with a fork, which fails its audit anyway, can show one finding too many. A sweep can fail falsely.

**Tests.** `a_command_that_only_a_forked_region_rejected_is_not_taken_for_lost` is expected to fail.
