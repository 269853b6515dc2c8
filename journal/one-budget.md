# One budget of memory in a gateway

**The problem.** A tester of Baton's limits aborted a gateway in four ways: [pages beside a crowd](bugs/G3250-pages-beside-a-crowd.md), [`unknown` commands](bugs/G3251-unknown-commands-filled-a-gateway.md),
[watches that grew](bugs/G3252-a-crowd-grew-watches-past-their-limit.md) and [keys](bugs/G3253-a-million-keys-aborted-a-gateway.md). Each was counted in things, whatever memory there was, and watches only as they began.

**The rule.** Watches, slow answers, abandoned commands and idle keys hold shares of one budget in bytes. A share may grow only if all shares together are then no more than the memory that is still free, which is measured.
So they level off at half of what the mirror leaves, and an estimate that is too low corrects itself. A share of up to 1/256 of the free memory, between 16 KiB and 1 MiB, always fits, so the dear readers are the ones that end.
A share that runs is judged only beside [older ones](bugs/G3322-a-rush-of-watches-ends-old-ones.md), and what has just been claimed.
The client has no clock or system of its own. Ten times a second the gateway tells it to keep within three quarters of the room, which leaves a new reader some.

## Options

Only the last was built. The others were reasoned about.

- **A fixed number of bytes.** It is too much under a cap of 1 GiB, and a new limit on a large machine.
- **Only the measured memory.** Claims come before their allocations, so many at once would all be let in. Under a cap on address space, freed memory also shows only a second later.
- **Shares for the mirror and its pages too.** A feed cannot refuse a block. It is measured and not counted, and pages are bounded in bytes by their region's size.
- **Half of the free memory.** Chosen.

## What failed

- With 1,500 watches, of which 500 were never read, the first version ran down to its last 64 MiB, and dropped the region. It had left out the messages that are on their way to a reader.
  The first count then could not start Rayon's threads, and every count panicked from then on. Messages now hold a share, and those threads start with the gateway.
- Watches that are not read kept their shares for ever. One now ends if it has taken nothing for 30 s, and another claim is then refused.
- A claim for each message could end a watch in the middle of its first table. An update is now judged by its first message.
- A watch that had been let in could be refused its first table, since admission goes by the measured memory. That table may now take the 48 MiB that were reserved for it.
- Every newcomer could take those 48 MiB, so [new watches ended old ones](bugs/G3800-new-watches-ended-old-ones.md). Now it can only while those who run have room. A lone watch was also [charged for copies](bugs/G3801-a-lone-watch-that-fits-was-refused.md).
- With no least size for a small share, a watch of nothing ended when memory was gone, where it should say that its region is stale.

## Figures

Each is one run under a cap of 2 GiB of address space, on a busy machine. Another caller asked a small question every two seconds, and was always answered.

| case | size, and that of the first find | peak, MiB | slowest answer |
| --- | --- | --- | --- |
| watches that 300,000 walk into | 1,500 (150), and a third unread | 760 | 15 s |
| `unknown` routes | 422,500 (130,000) | 810 | 0.2 s |
| keys | 7.35 million (1.3) | 874 | 0.7 s |
| a crowd beside a halt | 1.2 million (0.2) | 538 | 9.9 s |
| crowds outside a closed region | 2.24 million (0.82) | 357 | 0.1 s |

Only the first is ten times its size. The servers' memory, their quotas or the time bounded the others. Once the watches had ended, the gateway was down to 258 MiB, with both regions still loaded.

Memory that `unknown` routes had taken came back only slowly: 609 MiB had become 458 after five minutes. That was no leak. The commands were still waiting for their agency's quota.
A route of 8 KB costs about 48 KB of it, so the default pays for 130 a second, and tickets showed 125. In a longer run the gateway had 459 MiB five minutes after the servers were back.
The backlog ended after seven minutes, and within two more it had 91 MiB. Those that expire meanwhile are still sent, which is [G303](bugs/G303-a-backlog-on-a-tiny-budget.md).

## What stays, and what it costs

- Answers that were made whole still have a ceiling of their own, of 640 MB. Keys are still limited to two million, since each is looked at every second. Abandoned commands still take at most a quarter of the room for unanswered ones.
- With no cap, watches may now take half of a machine's free memory, where they began with at most 10 million entities.
- Under a cap, keys and `unknown` commands are let go while over half of the memory is free. Under 1 GiB a gateway levelled off at 380 MiB with keys, and at about 250 with routes.
- Promise 111 said "A gateway goes on trying the newest 262,144 unknown commands". It now does so as far as its memory goes, since it aborted otherwise.
- Each update of a watch takes the budget's lock a few times, and a track is one more pointer away. Neither was timed.
- The semaphores of `heavy` and the loaders were shared by the process, so a test of 42 watches made the made-up clocks of two others leap to their deadlines. At first the crate's tests skipped them.
  Each runtime now has its own, since it is a runtime's threads that they bound. Having the gateway own them would have meant a new argument for some twenty callers.
