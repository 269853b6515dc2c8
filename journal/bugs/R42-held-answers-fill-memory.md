# R42. A liar could fill a new client's memory

**State:** fixed

**Found by.** A second reader, attacking the fix of [M36](M36-reader-without-amendments.md).

**How it showed.** By reading. A new client holds back what servers say, for half a second and again after each amendment. A liar can make it wait that long, and send all the while.

**Cause.** Only the link's rate limited what was held, and a response of a few bytes takes many times that in memory.

**Fix.** At most 16 MiB is held for each server, counted as it is in memory. The rest is dropped, and is asked for again like anything that a full queue drops.

**Cost.** A first read of a long history on a fast link, while a server is silent, may fetch half a second's blocks twice.

**Tests.** `a_liar_cannot_fill_a_new_clients_memory_or_crowd_out_an_honest_answer`.
