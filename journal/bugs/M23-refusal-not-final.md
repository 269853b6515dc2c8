# M23. A change of the clock that was said to have failed could still take effect

**State:** fixed

**Found by.** Not recorded.

**How it showed.** By reading, and then in a test: a client said "the clock is unchanged" once f+1 agencies' servers had refused a schedule for any reason.

**Cause.** f of those may lie. Servers that had it sooner may have signed receipts, and one that is behind refuses it now and signs later.

**Fix.** The outcome of a submission that is refused is unknown, with the servers' reason. At first it still counted as failed if f+1 agencies held a schedule that outranked it.

**Cost.** A schedule that is signed in time and reaches the servers too late ends as unknown.

**Tests.** `a_schedule_that_may_yet_get_its_receipts_is_not_said_to_have_failed`.

**Attacked.** By reading: a schedule that is said to have failed is outranked at an honest server, and ranks only rise. But the higher one may have been built on it, which is [M90](M90-built-on-and-failed.md) and [M92](M92-lost-on-one-side.md).
