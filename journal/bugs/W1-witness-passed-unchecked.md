# W1. The witness passed records that it had not checked

**State:** fixed

**Found by.** A second reader, trying the witness on records of runs that broke off.

**How it showed.** A finished record with no exported rows gave 0, though no read, watch or mark can be checked without them. So did a second check of a run in which one of the witness's threads had failed,
and a record that lacked only its last newline. Of a record that was cut elsewhere in a line, nothing was checked at all.

**Cause.** The entry of the branch was taken as proof that the whole run had gone well. Checks that had nothing to look at said nothing, and a thread's failure was kept only in memory.

**Fix.** Any thread's failure goes on record, and a run that ends well says so in an entry of its own. A cut line counts as a failure, and the lines before it are checked.
There is no verdict without that entry, or without any of the kinds that every run has. An export that ends before the load did breaks promise 57.

**Cost.** Records from before this have no such entry, so checking one again gives 1 or 2, and never 0.

**Tests.** `export_nothing`, `export_only_the_first_ticks` and `spoilt_records`, in `make test-witness`.
