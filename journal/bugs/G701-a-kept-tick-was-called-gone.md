# G701. A tick that f+1 servers kept was called gone

**State:** fixed

**Found by.** A tester of size, time and exhausted resources.

**How it showed.** Servers had holes in their histories, from a return by a checkpoint or from rot. A gateway read a tick in a later hole, and then answered `out_of_range` for one in an earlier hole, which two servers had.

**Cause.** A feed kept each server's last `Trimmed { oldest }` for good, and took it for "nothing before `oldest`". The server means only "nothing from the tick of this stream up to `oldest`". So refusals of different ticks added up to a quorum.

**Fix.** A refusal counts only for the readers whose next tick it covers, and is kept with them. It does not name that tick, so `feed/streams.rs` follows where each replica's stream has got to. If it may be of several requests, it covers only what all of them would.
Checkpoints do not have the fault: there `oldest` is the oldest of all.

**Not done.** A refusal that named its tick would make `streams.rs` needless, but changes the protocol.

**Cost.** Every read of a tick that is gone now asks 2f+1 servers. Before, a second such read could end after one answer.

**Tests.** `refusals_of_different_ticks_make_no_quorum` and `a_refusal_that_was_on_its_way_is_not_taken_for_that_of_an_earlier_tick`.
