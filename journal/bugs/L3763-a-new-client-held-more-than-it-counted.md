# L3763. A new client held 88 times the bytes that it counted

**State:** fixed

**Found by.** A tester of the fixes, with a program that held one server's key.

**How it showed.** The liar sent lists of petitions with 1.2 million clauses each, and no greeting. A starting gateway peaked at 334 MiB, against 46.

**Cause.** A new client holds back up to 16 MiB of each server's answers, and counted their length on the wire. A clause may take one byte there, and takes 88 in memory.

**Fix.** It counts the memory of the clauses too.

**Cost.** None for honest servers. A client still takes over 100 MB while it decodes one such frame.

**Tests.** `a_petition_is_counted_by_the_memory_that_its_clauses_take`.
