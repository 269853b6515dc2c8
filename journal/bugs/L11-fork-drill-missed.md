# L11. The drill of a fork failed now and then

**State:** fixed

**Found by.** The review of `b7cb232`.

**How it showed.** `more_than_f_colluders_fork_a_region_and_its_borders_are_severed` exited with 0. A pause of 0.2 s in either colluder brought that about at will.
The attack had missed. In made-up time every fork that did happen was proven.

**Cause.** The colluders had one try. A colluder that was held up also heard of the twin block first, from an honest server, and then voted for neither block.

**Fix.** Colluders that have agreed to fork take no proposal and no second-hand vote from an honest server. They end honest seats' rounds at once, and try again until they have forked.
The drill prints its report. No assertion has changed.
A try can still miss, if one honest server gives up or is paused just then, and the colluders have six seconds.
In made-up time, with every server paused for two thirds of the time, 300 runs of 300 forked, where 44 of 50 had. With pauses three times as long, 7 of 300 ran out of time.

Those misses are a race that colluders cannot win. Once they are convicted they can only try in later rounds, after which a server that commits shows its certificate to the group at once.
The other honest server, if it was paused, then reads that first and follows. Making the colluders try more often changed little (18 misses in 1,000, against 22), and making them wait for both honest servers was worse.
So the drill now cuts the link between the two honest servers for its first four seconds (`within = true`), as an attacker may. A miss then convicts nobody, and the colluders try again in round 0. With the longer pauses, 600 runs of 600 forked, and proved it.
The drill's assertions are the same. The tests in made-up time still play the attack without the cut too.

**Cost.** None. Only the lab has changed.

**Tests.** `colluders_fork_whoever_leads_and_whoever_has_a_hiccup`, `colluders_seldom_miss_on_a_machine_that_is_far_too_busy`, `colluders_never_miss_while_the_honest_servers_are_cut_off_from_each_other`, `a_fork_is_proven_whenever_the_honest_servers_commit_different_blocks`.
