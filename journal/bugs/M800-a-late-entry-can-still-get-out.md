# M800. Putting off a late change could move one that was confirmed

**State:** fixed, by withdrawing the fix of M713

**Found by.** The simulator, in seeds 10000000607 and 10003000000001900.

**How it showed.** One seat finished an entry in time, and a client saw its step in force. The other three finished late, and put the step off. Ticks that had been played got later times.

**Cause.** [M713](M713-a-late-change-of-speed-leaps.md)'s fix took an entry that a quorum had withheld for one that nobody had seen. But a certificate does not show when it was complete.
A lying seat could also pass the late entry on, and a tester found that putting off lost a speed before a planned pause.

**Fix.** That rule is gone. It had never been in the clock's model, which should come first next time. It is in the history, as "Put off a change that the council finishes after its time".

**Tried.** A second certificate, which says that the first came in time, can be late in the same way. If every server and client judged lateness for itself, each that had been cut off would refuse a sound change.

**Test.** `seeds_that_once_failed_pass_on_solo_chains`.
