# S1001. A reader waits for history that one live replica alone has, from before two changes of seats

**State:** fixed

**Found by.** A sweep of the simulator.

**How it showed.** Seeds 10000012000940000417 and 10000012000940000720. A client had been cut off while a region's seats changed several times. Its commands for that region were unanswered 15 s after the healing.
In the first, it asked for tick 18 every 200 ms until the run ended. One replica sent it each time, two said that it was trimmed, and the fourth was dead. In the second it was tick 93.

**Cause.** Retired keys could have certified a block of an outlived roster, so a client believes it only from f+1 present replicas ([M7](M7-forged-past.md)). And it gives a tick up only on 2f+1 refusals.
With f replicas dead, and between one and f that have the block, it gets neither. Servers with the default budget keep different lengths of history, and a newcomer has little.

It lasts until the dead replica is back or replaced, or the holder trims the block. Meanwhile that reader gets nothing. If it is the one that reads answers, none of that client's commands for the region ends. A new client is not affected.

| thought through | why not |
| --- | --- |
| Count a lone holder as a refusal | The dead replica may be merely slow, and have the block. A recorder would then lose ticks that f+1 honest replicas keep, on a liar's word. |
| The same, for the reader of answers alone | It would end commands as `unknown` whose answers were about to get their second witness. It needs a time limit of its own. |
| Follow the holder's chain of headers up to a block that is believed, and then read it again | It is sound, and cures every reader. But it needs a hash for each block on the way, and a stream that is not left for going past the next block. **This is the one to build.** |

None was built.

**Tests.** `a_reader_reads_on_or_is_told_of_a_gap_though_one_live_replica_alone_has_outlived_history` is expected to fail. Its first half passes: with the fourth replica up, the reader is not stuck.

**Fixed in format 11,** by the third way. Once f+1 replicas have refused a block that another has sent, and a second has passed, the client follows that one's headers up to a block whose parent is certain (`client/src/feed/trace.rs`).
It keeps their hashes, and believes the blocks that have them. A trace must cover five times real time, so that a liar can dole none out, and has at most 262,144 headers.
The test above is now a plain one. `a_lone_holders_block_is_not_believed_unless_its_chain_leads_to_a_certain_one` has a forgery.
