# C3003. One liar filled its mates' disks in a pause

**State:** fixed

**Found by.** A tester of lying servers, with a program that held one server's key.

**How it showed.** It asked one mate to let it rejoin, and took the request back once that mate wanted a block. In 90 s it got up to 17,676 [blocks without ticks](../blocks-without-ticks.md) in each region, and 143 MiB on each disk.

**Cause.** The wish for a block outlived its reason, and only requests that still stood at the commit were charged. Each region had rations of its own, too.

**Fix.** The rations are gone. Every such block is charged to the chain, whoever asked, and [one token bucket](../blocks-without-ticks.md#the-pace) paces them.

**Cost.** Beside a liar that keeps asking, a server's second rejoin in one pause and edition takes a minute for each of its two or three blocks. Its first takes no longer than before.

**Tests.** `a_liar_that_takes_its_requests_back_gets_a_block_a_minute_and_delays_no_other_rejoin`, and the model `idle::pace`.
