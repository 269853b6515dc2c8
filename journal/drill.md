# The drill: measuring without being measured

All figures here are from a 32-core machine that was busy with other builds (load 35 to 100), so they
are upper bounds.

**Figures are worked out afterwards.** A fault's window and place depend on who led at its start and on
when the last crossing healed, which is known only later. So the clients keep one small record for each
block, release and verdict, and every figure is an exact percentile of those. Histograms would have had
to be chosen before the run.

**How the clients are divided.** Observers are divided by group, so each checks few signers. Commanders
cannot be: a server checks one signature a tick for each agency of each commander that it hears from.
The first version had one commander for evacuation.toml's 20,000 commands a second, on the guess that
checking blocks would be its main cost. Its thread used about half a core, and a profile put curve
arithmetic at a few percent of that: the rest was work for each command. So commanders now divide the
agencies, one for each 10,000 commands a second. That costs the servers no signature, and one more copy
of each block for each commander. The gain has not been measured on a quiet machine.

**The start time** is part of the world's id, which is on every disk, so it must be chosen before the
disks are written. Entities are made first, and the time that took scales the head start. So does
the time that a sync takes ([W55](bugs/W55-a-drill-began-before-its-servers.md)). For
evacuation.toml the last of 40 servers was listening 2.0 s after the command began, and 1.4 s before
tick 0. One share of cinderline.toml makes and hashes all 40 million entities, and writes its own disk,
in 1.8 s (15.5 s of CPU).

**Harm is done on arrival.** Delay and splits are in the receiving server, not the sending one, so what
a killed server had sent still arrives, and frames need no copying. The limit: the connection underneath
stays healthy, so a split here never exercises TCP's back-off. Only separate machines do.

**`share_of_regions` can be impossible.** The default placement puts 12 servers in three disjoint crews,
so a split takes about a third of the regions, two thirds, or none; a test that asked for 10% found no
servers. More patches for the same crews did not help, since a crew's patches fall together. A scenario
that needs it now gets crews that overlap (`place_mingled`). Every other keeps the default.

**Reading the meter delayed the faults.** Reading every process and socket before each kill made faults
start 0.1 to 0.3 s late at that load. A killed process keeps its counters until it is waited for, so
they are now read after the kill, and at load 60 faults started within 0.05 s.

**The kernel's count of disk bytes can be far too high.** `write_bytes` counts a whole folio whenever one
is dirtied. A 2 KB write and sync counted 237 KB in a file that had been filled a megabyte at a time, and
4 KB in one filled a page at a time, for the same CPU. The report gives the kernel's figure as it is.
