# W80. The outsider passed a run in which a slow liar kept the lead

**State:** fixed

**Found by.** A reader who compared the fault tests with those of `b7cb232`.

**How it showed.** Since [L16](L16-slow-liar-on-a-busy-machine.md), a slow liar's tick was not counted if honest leaders' regions were at least half as late. So the run said "Every promise held", though the liar may have led throughout.
A change that made every region 60 ms late would also have switched the check off.

**Cause.** A busy machine is a reason why the record cannot tell, and it was taken for a reason to pass. Servers rightly allow a leader twice their own delay.
So on such a machine, sound servers and ones that never replace a slow leader leave the same record.

**Fix.** A run passes only by the rule of `b7cb232`: no liar leads a region for most of the judged ticks. The lateness of the others now only chooses between two ways of not passing.

| a liar led | at `b7cb232` | at `89dbdb8d` | now |
| --- | --- | --- | --- |
| at most half of the ticks | held | held | held |
| more, but not without those in which the machine hid its delay | broken | held | **unreadable**: exit status 2 |
| more, even without those | broken | broken | broken |

A busy machine explains no other lie, and no region that is later than the honest ones by more than the liar's delay. Those are breaches, as before.

The test in CI cannot ask for idle cores. If its run is unreadable and nothing broke, it plays the siege alone with a liar that is 480 ms late, and if need be 1,920 ms. One of the three must be readable and hold.
A breach is never played again. So CI always sees a slow liar replaced, and the simulator goes on demanding that of small delays, in made-up time.

**Cost.** 40 s for each further siege, on a busy machine only. [C22](C22-outsider-counted-one-height.md) can still fail the test on a machine with several times as much work as cores, and is then right to.

**Tests.** `a_liar_that_kept_the_lead_never_passes_however_busy_the_machine_was` and `an_unreadable_world_keeps_a_run_from_passing_and_hides_no_breach`.
