# L2060. A late judge filled its memory, and one that lost a driver accused the servers

**State:** fixed

**Found by.** `cinderline-field` at its full size, and then a judge that was slowed on purpose.

**How it showed.** The five minutes had no verdict, since the judge was killed at 32 GB. A judge whose line to a driver broke exited with 1, for commands that were "never offered".

**Cause.** The judge took what waited in no order of time, so the audit held ever more commands for blocks that were still with the drivers. A lost driver's offers were taken for forgeries.

**Fix.** It takes all drivers in order of time, and a lost driver makes the run unchecked. [The journal](../late-judge.md) has the figures.
