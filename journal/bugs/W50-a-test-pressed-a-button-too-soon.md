# W50. The demo's test could press a button that was about to be disabled

**State:** fixed

**Found by.** A reader, who looked for tests that fail now and then. It had not been seen to fail by itself.

**How it showed.** `test_a_visitor_cannot_break_it` failed when the page's question about the demo was answered 3 s late, just after "Make a leader lie".
The cut was refused with "One thing at a time", and so no border was ever held.

**Cause.** The test was wrong. It pressed "Cut the network" as soon as the liar was named, and counted on that button being disabled until the lie was over.
But the page asks for the world's status and for the demo's apart, and may hear of the proof first. In an ordinary run the two came 0.1 s apart. The demo was right to refuse.

**Fix.** The test waits until the demo says that the lie is undone, as it does for the faults before. Its assertions and limits are the same.

**Cost.** None.

**Tests.** That one. With the same late answer it now passes.

**Attacked.** A second reader agreed that the test was wrong and the demo right to refuse. The wait reads the whole log, so it cannot miss the line.
The test still needs its world to keep up with the clock. With 2 to 15 times as much work as cores it failed for that in 3 runs of 43, and the demo's other test in 1 of 12. No replacement was found that is as strict.
