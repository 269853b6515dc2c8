# C10. A long block that had waited out a pause held up the resume

**State:** fixed

**Found by.** The simulator.

**How it showed.** In seed 3000000062045 a catch-up and a rival schedule ended an outage at once. Region 1 raced to tick 616 by the catch-up, and its leader proposed 40 ticks more. Three replicas of seven had prevoted them when the rival won.
Twelve seconds later the clock reached tick 617. The region then stood still for the 4 s that those ticks last, and the run ended first. It was no halt. A lying leader could do the same after any pause.

**Cause.** A checked block is waited for as long as the longest block lasts ([L13](L13-rival-schedule.md)), since its leader may have followed a rival schedule a moment ago. That time was counted from when its first tick fell due, however old the block was.

**Fix.** The block gets that time only if its first tick fell due within as long of its arrival (`Consensus::is_block_due_soon`). An older one has a deadline like any other, and the next proposer builds a block of the ticks that are due.

**Cost.** An honest leader whose block of several ticks has waited out a late pause loses the lead at the resume.

**Tests.** `a_block_of_40_ticks_that_has_waited_out_a_pause_does_not_hold_up_the_resume`.

**Attacked.** First by reading. A liar gains nothing from an old block, since it now only gets a deadline sooner, and a block with a polka is still proposed again.
A test then showed the block at every moment from 3 s before the resume until after it. It holds the region up for no longer than its 40 ticks last (`a_block_of_40_ticks_holds_up_a_resume_for_no_longer_than_it_lasts_whenever_it_is_shown`).
