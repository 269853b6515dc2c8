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

**Attacked.** A second reader found the program strict, and the test in CI not. After an unreadable run, that test played the siege again with a liar that was 480 ms late, and then 1,920 ms, and passed if either held.
So it still passed when the liar of 120 ms had kept the lead, and a change that made every region 60 ms late would have gone unseen. That second chance is gone: the test demands "held" of its one run, as at `b7cb232`.
To give it idle cores, `make test` runs it last and alone, as `test-outsider`.

The same reader checked the other test that had become looser. At `89dbdb8d` the simulator's client dropped any error from submitting a schedule. Since `84fba2fe` such an error fails the run again, and the director picks signers whom the client knows.

**Cost.** The test fails on a machine that other work keeps busy. Its 204 s move from the longest part of `make test` to the end, so the whole should take about as long, which was not measured.

**Tests.** `a_liar_that_kept_the_lead_never_passes_however_busy_the_machine_was` and `an_unreadable_world_keeps_a_run_from_passing_and_hides_no_breach`.
