# Senders pay by the field, in lanes

**The problem.** Each peer had one token bucket, charged by a frame's size after the frame had been handled. A review sent
16 MiB that held 838,000 empty batches. They were decoded and hashed, and only then ignored. An honest server went from 3% to
98% of a core, and one such frame could get an honest leader deposed. A peer that was over its share also lost its votes, so an
agency that made an honest server relay its commands could have that server ignored.

**The options.** Only the last of each list was built.

*How to know the cost.*

1. Time it. That is exact, but a seed would no longer replay, and a server that is short of CPU would blame its peers.
2. Charge for bytes at the worst rate. A stampede's honest batches would then use up their lane many times over.
3. **Count the decoder's reads**, at 50 ns each, and stop at a limit. Borsh reads one field at a time, so this needs no code for each type.

*How to keep one large message from holding up votes.* Charging afterwards does not help with that.

1. Decode on another thread. Messages could then overtake each other, and freeing the junk would still take the voting thread's time.
2. Lower the size limits until the worst case is short. A border's batch alone may be 2 MiB.
3. **Hash first, and decode only what a certificate names.** Hashing is cheap whatever the bytes are.

*Whose messages to drop.*

1. One bucket with a reserve for votes. A single honest chunk can take a bucket far into debt, reserve and all.
2. **A bucket for each kind of traffic.** The price is that a liar gets the sum of them.

**Shares are for an agency.** Its servers divide them, or an agency with many servers nearby would have a share for each. They
do not draw on one bucket, since one lying server could then silence its honest siblings in other groups.

**What is not charged.** A message that brings a new certified batch or block is free. It can be brought only once, and we would
have done the work whoever brought it.

The attacks' figures, before and after, are in [`../docs/limits.md`](../docs/limits.md).
