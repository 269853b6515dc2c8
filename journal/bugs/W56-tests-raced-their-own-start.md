# W56. Three tests started the clock before their disks were written

**State:** fixed

**Found by.** Tests that failed on a busy machine.

**How it showed.** The servers of `the_procedure_for_lost_disks_can_be_followed_after_the_world_is_interrupted` never became healthy, and the drill of `guests_are_served_and_audited_until_they_say_that_they_are_done` said that its warm-up was over already.
With `strace` adding 50 ms to every sync the first fails, and with 150 ms so does `a_row_that_falls_due_in_an_outage_is_played_after_the_resume`.

**Cause.** The tests were wrong. `baton init --start now` chooses the start, and then writes the keys and the disks. Two of the worlds count 5 or 10 s without a tick as an outage, so their servers rightly found them interrupted. The drill has a warm-up of 2 s, and rightly refused to begin after it.

**Fix.** The two start the clock once their servers are healthy. The guests' world starts 20 s after it is made, and they wait for that. Every fault and assertion is the same.
The first also waits for one command to apply, so that its groups have committed before the disks are lost.
The two now pass with 150 ms added to every sync, and the guests' with 100.

**Cost.** The guests' test takes 20 s longer.

**Tests.** Those three.

**Attacked.** A second reader agreed that the tests raced their own set-up, and found their faults and assertions the same.
