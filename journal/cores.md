# Where the cores go

A profile of all 40 servers in the evacuation, just before commit 478f361, on a shared machine. The rows overlap a little.

| | share |
| --- | --- |
| executing blocks | 14% |
| checking signatures | 12% |
| syncing and writing the log | 14% |
| sending, with TLS and the loopback's own receiving | 9% |
| waiting, waking and reading | 10% |
| BLAKE3 | 9% |
| allocation | 6% |
| prefilling segments and writing checkpoints | 4% |
| Malachite | 2% |

We expected about 3 cores from the sum of the parts, and the first run took 6. No part is slow. Forty processes take turns on shared caches,
and each wakes some twenty times a tick with cold ones: consensus alone costs 118 µs a replica-block in a tight loop, and everything together about 320.

Between d4a333e and 69e08eb the evacuation went from 6.34, 5.92 and 5.87 cores to 5.25, 4.88 and 4.95 (15 s each, alternately, on a quiet machine).
These went in together, so their shares are not known:

- Neighbours' frames no longer wake a server. They are read when it is awake anyway (`transport/src/muffled.rs`).
- A parcel from a replica on the same server is not verified again.
- A client follows up to six regions at one server, so their blocks share a packet.
- Ed25519 uses AVX-512 where the processor has it: 17% of the profile became 12%.
- mimalloc (`allocator.md`), and `O_DIRECT`, which was later taken out again (`log.md`).

**Not done.** One consensus instance for a whole patch would remove most of the votes, seals and headers, perhaps a third of everything. It
would also let one hot or censored region hold up twenty, so each region keeps its own. A proposal need not be synced before it is sent, which would
save one sync in three, at the price of a new case in recovery.

**An overload that fed itself.** On a starved machine, the client searched for every entity whose region looked stalled. Searches took 30% of the servers' CPU
and all of the agency's budget, so commands were dropped, and half were never answered. Searches are now rationed at both ends (8b15a0b).
