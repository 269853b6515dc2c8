# W46. The witness passed any unknown outcome in a round with faults

**State:** fixed

**Found by.** Not recorded.

**How it showed.** Seed 50935 held with 3,107 unknown outcomes, and no check had asked why. [Traced by hand](../outside-runs.md#the-unknown-outcomes-of-seed-50935), those of a second run all had a cause.

**Cause.** Promise 16 was checked only in rounds that keep a quorum, which are five operations with two disturbances, and only while every region ticked.
So a flood, a liar or an amendment could have left any number of commands unknown, and so could a stall of some other region.
A gateway that hung up on a command was never asked why. No doctored record showed that the check could fail.

**Fix.** The old check stays. Besides, in every round, each unknown outcome needs a cause in the record: its gateway was stopped, a link was cut, a pause was asked for,
or for 5 s its entity was frozen or a region that had it stood still. Only a stopped gateway may hang up.
Three rounds killed or froze a process without recording a fault, and now record it. No round's plan or timing has changed.

**What it still excuses.** Any cut link excuses every client while it lasts, and any region's stall excuses a spawn. It asks for 5 s of a stall, and not for the whole timeout.

**Cost.** An older record with one of those three rounds may draw a complaint if it is judged again.

**Tests.** The self-test's `leave_a_command_unknown_in_a_region_that_runs` and `hang_up_on_a_command_in_a_stall`. Both are missed without the new check.

**Attacked.** A second reader finds it stricter than before: the old check stays, and only the new one reads the added faults, which a round records where it really kills or freezes a process.
It cannot fail the self-test on a busy machine, since that demands only that a doctoring draws a new complaint. Both doctorings were caught with each of a record's 36 vehicles as the last.
By reading, a whole run on a starved machine can still draw a false complaint, if a gateway gets no processor for a timeout, or a region crawls far behind the clock with no gap of 5 s. The record shows neither as a cause.
