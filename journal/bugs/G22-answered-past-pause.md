# G22. After a split, reads of a paused world timed out

**State:** fixed

**Found by.** The review of `b7cb232`.

**How it showed.** A client had been answered by a group that ran past a pause. Each of its reads of the other regions then waited out its timeout.

**Cause.** "Now" is never older than an answer that the client has had, and those regions could not reach that tick before the resume.

**Fix.** The promise stays. The snapshot fails at once with `PauseOverrun`, which names the regions and the tick to ask for. The region that ran on can be read.
The first test, `a_client_that_was_answered_past_a_pause_can_still_read_the_regions_that_kept_it`, demanded the older tick against that promise, and was replaced.

**Cost.** That client must name the tick to take a snapshot of those regions, until the resume.

**Tests.** `a_client_that_was_answered_past_a_pause_is_told_at_once_which_regions_kept_it`.

**Attacked.** The first test could pass only by breaking promise 21, so it was rightly replaced. The new one fails without the fix, and has a planted bug.
