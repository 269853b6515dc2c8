# M145. `baton up` did not start a leaver that still had its vote

**State:** fixed

**Found by.** A tester of the operator's tools, on real processes.

**How it showed.** Server 0 was to be replaced, and server 1 was down. After a restart, `baton up` started only the newcomer. The region halted until somebody ran `baton serve` with the old key.

**Cause.** `baton up` left out retired servers. A key counts as retired once the amendment is enacted, but it votes until its regions have adopted that.

**Fix.** It also starts a retired server that is in some region's former roster, if its key and its disk are in the folder and no other server has its address.
Such a server is started last, and if it cannot start, `baton up` says so and goes on without it.

**Cost.** A leaver that is no longer needed is started too, until its key is destroyed, as the procedure demands. After a power cut no server is there to say that the change is over. The others do not talk to it.

**Tests.** `up_starts_a_leaver_that_its_group_needs_and_status_counts_its_vote`, `up_does_without_a_leaver_whose_port_or_disk_is_gone`.

**Attacked.** `baton up` came through kills before and after the adoption, a second `up`, and two replacements. It says that a leaver which still votes has "0 regions", which was left.
