# G10. One request takes gigabytes of a gateway's memory

**State:** fixed

**Found by.** The review of `b7cb232`.

**How it showed.** A gRPC batch of 32 MiB of empty commands took 3.7 GB. JSON could do the like, and nothing bounded how many were in hand.

**Cause.** A message was decoded whole before anything in it was counted, and an empty command or place is a hundred times larger in memory.

**Fix.** A batch's commands are counted while they are still encoded, and then turned into orders one at a time. Each may take 256 KiB.
Batches wait for their share of 512 MiB, over HTTP as their body comes, and keep it until their answers are taken.
There are at most 256 `SendMany` calls, 8 views being drawn, and 4,096 requests in hand with each token.

**Cost.** A gRPC batch may take 4 MiB and another gRPC request 64 KiB, where both could take 32 MiB. Callers past a limit wait, or get `exhausted`.

**Tests.** `test_one_request_takes_little_of_the_gateways_memory`,
`test_a_batch_within_the_limit_of_bytes_takes_little_memory`,
`test_many_batches_at_once_wait_their_turn_for_memory`,
`requests_in_hand_are_bounded_and_viewers_cannot_shut_out_commanders`.

**Attacked.** The bound holds in the tests, but one caller could fill it and hold up others' batches ([G36](G36-batches-held-up.md)).
