# A8. A client that read promptly was cut off behind a long block

**State:** fixed

**Found by.** The review of `b7cb232`.

**How it showed.** An ordinary frame that followed a block of over 16 MiB found the queue full, and the server hung up.

**Cause.** The heavy frame was counted against the limit of the queue that overtakes it.

**Fix.** It no longer is. And a block of over 12 MiB is now queued a piece at a time, as the link takes it ([A2](A2-a-block-that-no-client-can-get.md)).

**Cost.** None.

**Tests.** `a_client_that_reads_is_not_cut_off_for_an_ordinary_frame_behind_a_long_block`, `pieces_wait_for_the_link_and_only_their_regions_next_block_waits_for_them`.

**Attacked.** One client is no longer cut off, but many of one agency still were: [A17](A17-many-clients-of-one-heavy-block.md).
