# W1100. The junk of `grind` outlasted the attack, and kept its own server from catching up

**State:** fixed, in the drill

**Found by.** The outsider, in CI on `c9ae4b2d`, with seed 1. The same commit had passed it before.

**How it showed.** D3 broke in `attacked`: "server 9 is not voting past tick 1684". That server was one of the attackers. It stood at tick 825 from 3 s into `grind` until the world was ended, over two minutes after `grind` and 60 s after the last attack.
Every other promise held, and no honest server stalled.

**Cause.** An error of the drill. `grind` queues up to 24 MiB of junk on each connection for votes, which its victims rightly read at 4 to 8% of a core. Requests for blocks go on the same connection. So the attack went on after its end, and the server's own requests waited behind it.
That queue overflows every few seconds, and the link is then made anew. In each of three runs that passed, that happened to one of server 9's three links within a second of the attack's end. In the run that failed, the last times were 3.5 and 9 s before it, and never.

The junk also has requests for blocks, and at a mate a newer request takes the place of an older. So the true ones were lost, though their link stayed up, which does not happen to an honest server. With three mates late, the replica takes its link for slow, and waits 16 timeouts of up to 4 s before it asks again.

**What was measured.** With a log of round trips, heartbeats of an attacker were up to 35 s late, until 36 s after the attack. Its stall ended in the second in which its first mate had read everything. With 36 of the heaviest frames sent on purpose, a stall lasted 69 s, of which 30 came after the queues were empty.
The whole two minutes were not reproduced. They are the sum of both waits at their longest, by reading.

**Fix.** When `grind` ends, its server hangs up on the others, as its client already did, and as an operator's restart would. That drops the junk, and the requests that it waits for. No fault, wait, limit or seed changed.
No other lie does so, since a new link would clear what `wedge` or `hoard` leaves behind in its victims. The simulator's liars do not, either.

**Not chosen.** A server could close any link whose votes have waited for long. Only junk has been seen to make them wait so, and under overload such a rule would close honest links.

**Cost.** Junk that is left over from `grind` no longer adds to the next attack. That had happened only by chance, and then kept the attacker too far behind to lead.

**Tests.** `the_junk_that_is_still_queued_when_a_grind_ends_is_dropped_with_its_links`, which was seen to fail without the fix, and `no_link_is_closed_after_another_siege`.

**A second reader** could not refute the cause, and found the test as strict for every promise. The attacker voted again 0.3 to 0.9 s after `grind`, against 0.8 to 21 s before, in five runs each, and the attacks did as much.
An honest server voted again within 2.2 s of each of six kinds of bad link or lack of CPU. No longer covered is that a server which has sent junk recovers on the same connection.
One lead is by reading only: a mate that has not heard of an amendment drops a newcomer's request in silence too.
