# W42. The witness demanded ticks of a world that was rightly interrupted

**State:** fixed

**Found by.** A run of the witness that failed.

**How it showed.** Seed 50717 reported promise 29 broken in every region, after all servers had been down for 11 s with `outage_s` at 8.

**Cause.** A spell began once every region had a new tick. Each had only finished the block that it was in, tick 947, and then waited to be resumed, as promise 45 says.

**Fix.** A spell also waits until `baton clock` says that the world runs. An interruption is judged as everywhere else, and then resumed. The spell's length and demands are the same.

The same run reported 30 broken, since `baton amend submit --no-wait` took 20 s while a server lied by being silent. Every region was on time, and the amendment was enacted after 10 s.
That was the command's fault: see M111.

**Cost.** A spell begins later by one call of `baton clock`.

**Tests.** Seed 50717. The self-test's `stand_still_in_a_spell` still shows that the check can fail.

**Attacked.** A second reader finds the spell as strict as promises 29 and 45: an interruption after too short a standstill is still a complaint, and a clock that never says that it runs ends the run as stuck.
The round with the silent liar had been given `--timeout 3`, which made the test easier and left the command slow. It has its first workload again.
