# C5. A lying leader holds its region still through a step, or short of a pause

**State:** fixed

**Found by.** The review of `b7cb232`.

## How it showed

In a pause, or as one was announced, the leader proposed a valid block of 40 ticks that reached beyond the schedule's end. The region stayed at tick 1 for ten minutes, and the leader was not replaced.

## Cause

A block of round 0 that had been checked was thought to wait only for its time, and so had no deadline. That time need never come.

## Fix

Such a block is excused only while its time is near (`Consensus::is_block_due_soon`). Near includes the real time of the longest block ([L13](L13-rival-schedule.md)), since an honest leader may have built it by a rival schedule.
Otherwise the round is given up, and the next proposer builds a block that ends with the schedule.

## Cost

An honest leader whose block is overtaken by a pause loses the lead.

## Tests

`a_block_of_40_ticks_that_is_proposed_in_a_pause_does_not_hold_up_a_step_of_20`, `a_block_that_is_proposed_as_a_pause_is_announced_does_not_stop_the_region_short_of_it`

**Attacked.** Only read. A checked block's wait is now bounded by the real time of the longest block, after which its round has a deadline like any other.
