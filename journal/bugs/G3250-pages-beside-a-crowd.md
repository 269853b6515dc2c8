# G3250. A waiting crowd filled a gateway's memory

**State:** fixed

**Found by.** A tester of Baton's limits, on real processes.

**How it showed.** Four crowds of 130,000 waited outside a closed region, which one watch read. The gateway grew by 16 MiB a second while nothing moved, and aborted under 2 GiB.
With 42,000 releases open towards a halted region, a watch of one aircraft made it grow by 19 MiB a second.

**Cause.** Pages were weighed by their changes, so a quiet region kept thousands. Two large things on a page weighed nothing: its copy of the refusals, and its list of all open releases.

**Fix.** Copies of the refusals [share their runs](G3208-refusals-copied-for-each-tick.md). A page is weighed in bytes, with what its verdicts, its shapes and its entities do not share with the page before.
A sheet keeps the lists of open releases for the last four ticks that were read, and not one for each page.

**Cost.** Readers of one region who are at more than four different ticks each make their own list. A region whose entities keep getting new routes or attributes looks back over fewer ticks, but still for two seconds.

**Tests.** `the_open_releases_are_not_kept_for_each_tick_that_has_been_read` and `pages_with_no_change_but_many_refusals_are_forgotten`.
