# T5. After an overload, a region is not brought up to the tick of the interruption

**State:** fixed

**Found by.** The review of `b7cb232`.

## How it showed

On 14 servers that had been starved of processor time, one region stayed nine ticks short of the tick at which the world was interrupted, until the clock was resumed. Nobody lied.

## Cause

That of [C5](C5-a-block-beyond-a-pause.md). The leader had proposed a block that ended after the clock stopped, and its mates waited for that block's time with no deadline.

## Fix

That of C5. The round is given up, and the next block ends at the tick of the interruption.

## Cost

None beyond that of C5.

## Tests

`a_region_that_was_behind_is_brought_up_to_the_tick_at_which_the_world_is_interrupted`

**Attacked.** Its test was seen to fail without the fix, with one region four ticks short.
