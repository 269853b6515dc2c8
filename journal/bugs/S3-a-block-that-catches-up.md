# S3. A block that caught up was too long for any client

**State:** fixed

**Found by.** The review of `b7cb232`.

**How it showed.** After a stall of two seconds, 40 ticks of a restless crowd made a block of 101 MB.

**Cause.** The same as that of [A2](A2-a-block-that-no-client-can-get.md).

**Fix.** That of A2: a block takes no further tick once it is full of events, and a long one goes in pieces.

**Cost.** See A2.

**Tests.** `a_block_that_catches_up_fits_in_a_frame_for_a_client`.

**Attacked.** See [A2](A2-a-block-that-no-client-can-get.md).
