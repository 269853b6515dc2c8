# A400. A recorder's later checkpoints kept other regions from beginning

**State:** fixed

**Found by.** Recording `field.toml` on an overloaded machine.

**How it showed.** After 105 s it had 254 checkpoints of the low regions, and no tick of regions 205 to 207.

**Cause.** A client downloads eight checkpoints at once, from the lowest region up. The recorder asked for each as soon as it wanted it.

**Fix.** Those that are only wanted along the way wait in a queue, once for each region. Four are asked for at a time, and one while any region has yet to begin.

**Cost.** A recorder that is catching up keeps fewer checkpoints, so those ticks take longer to show.

**Tests.** `regions_take_turns_and_leave_the_link_to_those_that_have_not_begun`. The same run then recorded every region to the end.
