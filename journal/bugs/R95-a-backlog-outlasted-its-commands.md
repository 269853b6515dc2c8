# R95. The judge demanded commands of a backlog that outlasted them

**State:** fixed

**Found by.** A sweep of the simulator.

**How it showed.** In seed 3000085008001 the audit found a good command rejected as `Expired`, five minutes after the healing.

**Cause.** The system was not at fault. An agency with a budget of 1,500 bytes a second had some 1,900 commands waiting after a long storm. They were answered at four to eight a second, which is what that budget
pays for in two regions, and so within the time that the judge allows. But a command is valid for five minutes, and the last 166 had waited for longer. The simulator took it that no run lasts so long.

**Fix.** `Expired` is a right answer to a good command if its last valid tick has passed, and lies within the time that was fixed at the healing for its agency's budget. Every other rejection is a breach as before.
[R120](R120-the-judge-excused-too-many-expiries.md) narrowed that.

**Cost.** None to the system.

**Tests.** With this change alone the seed passed, with the same 166 expiries. It is in `seeds_that_once_failed_pass`, and still has 145. R120 has a direct test.

**Attacked.** The old judge was wrong: nothing promises that a command outlives a backlog, and an agency over its budget may be slowed. But the new one was looser than it said, and hid a planted bug in all five seeds that had shown it (R120).
