# R1520. An operator's command after a power cut made a whole disk old

**State:** fixed

**Found by.** The [design's own list of prices](../second-store.md), and then blackouts of real servers.

**How it showed.** Three servers lost power beside a dead one, and each log lacked the flush that its second store had. Their operators ran `trust-disk --moved`, as format 10's manual says.
All three then found their disks old and forgot their votes. Nothing was lost, but the group had lost more than f disks. No release has this fault.

**Cause.** The command wrote a flush without reading the store, so the copy no longer followed the log's end.

**Fix.** The data folder has a file `second-store`, with the store's path. A command that writes to the log first completes it from there.

**Rejected.** `trust-disk --counter`: the documented command would still do the harm. Excusing the gap at the start: a snapshot from one flush before leaves the same gap.

**Tests.** `an_operators_command_keeps_the_flush_that_a_power_cut_left_in_the_second_store_alone`, a planted bug, and a flaw in `lab/spec/src/second_store.rs`.
