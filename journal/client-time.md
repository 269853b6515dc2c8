# A client's time

A new user ran a gateway whose clock was 30 s slow. `/healthz` said ok, and a snapshot of "now" gave tick 9
while the world was at 609. At 2 s fast the gateway said that it was cut off, and at 5 s fast a command timed
out and blamed its region. Servers already overruled a wrong clock by their group's median; clients went by
their own.

## Where the time could come from

None of the first three was built or measured. They fail on paper.

| source | |
| --- | --- |
| the newest certified tick | It is proof, but only of a lower bound. A stalled region looks just like a fast clock, so an old tick becomes "now" by definition. |
| the ticks in status reports | The same, without the proof. |
| NTP or Roughtime | Another party to trust and reach, and it is the groups' time that makes ticks due, right or wrong. |
| **ask each server** | One small frame each way, every 2 s, on links that are open already. |

An answer is an interval, since the server read its clock between the question and the answer. A delay then
widens the interval and cannot move it, which a midpoint would not ensure. For each group the client takes the
(f+1)th highest lower bound and the (f+1)th lowest upper bound, and over several groups their medians. The
bounds run on the steady clock. The wall clock is used whenever it lies within them, so on a machine with a
right clock nothing changed.

The client's only formula for "now" is in `client/src/clock.rs`, and the gateway no longer depends on the crate
that reads the wall clock. A schedule with pauses has one place to go.

## Commands that are issued before the time is known

`baton send` issues its command before it has a link. Refusing or blocking until the time is known would have
put a wait into every caller. So the command is taken and not sent. If the clock then turns out to be a tick or
more off, the command is dated again and the caller is told (`News::Redated`). It is never signed with the wrong
dates: a liar could keep a command from a fast clock, and have it applied hours later.

The price is that a client which has never reached more than f servers of a group cannot command, or read "now",
even with a right clock. It cannot know that its clock is right.

## Wrong guesses

- *The nearest point of the bounds is good enough for a wrong clock.* It is always one edge, so the time was
  several milliseconds late and, in the scripted tests, commands missed their tick until the lead had grown. A clock
  that is over 100 ms outside the bounds now gets their middle.
- *A stream can ask for the newest block at once and judge it later.* The block came before the time was
  confirmed and was dropped, so the stream began a tick late. It now asks one round trip later.
- *After a step of the wall clock, the steady clock is the one to believe.* Not on a laptop that has slept: there
  the steady clock stopped, and the wall clock is right. The two cases look the same, so any step has the client ask again.

## Does it slow recovery?

With the change, three of the simulator's old seeds failed at one time or another with a backlog at the quota
([`quota.md`](quota.md)). The new frames shift every later draw of a seed, and those seeds offer about as many commands as their quota
can clear in time. To tell luck from harm, a copy of the simulator drew only that hard case, as it did there, and was not
committed. These are its seeds 0..1000, and the time from the healing until the world was healthy.

| client | failed | mean, s | p90, s | p99, s | slowest, s |
| --- | --- | --- | --- | --- | --- |
| goes by its own right clock, and asks nothing | 0 | 1.66 | 4.1 | 7.2 | 12.9 |
| asks the time; half of the clocks are wrong | 0 | 1.66 | 4.1 | 7.9 | 11.0 |

## What "now" is, at format 10

**"Now" is the latest of three ticks: the one that is due, the newest that this client has given as an answer, and the ceiling of each region that is read.**
After the read has begun, the client asks the region's replicas for their **reach**: the last tick that each has committed, or for which its precommit may have left the server.
The **ceiling** is the lowest tick that 2f+1 of them say they have not passed. The rule is in `crates/client/src/present.rs`, and is the same whether the clock runs or stands.

- **It misses no acknowledged command.** An acknowledgement is 2f+1 precommits, so one of any 2f+1 who answer is honest and has sent one. It logged its lock first, and owns to that tick even if it has never seen
  the commit, or has restarted. A replica that may have forgotten its votes does not answer. No clock and no schedule enters this argument.
- **It holds while seats change hands.** The 2f+1 must be of one roster. A newcomer counts once it has the block that seated it, and the old roster only while none of its 2f+1 has signed that block.
- **No liar can hold it up.** A lie can only raise the ceiling, and one is believed only if it is due or f+1 replicas have reached it. Otherwise the client hears the rest, and the honest 2f+1 bring it down.
- **The ceiling's tick does come.** If a pause overtakes a block that has a polka or is seconded, [the clock](../docs/clock.md#how-it-works) is levelled with it.
- **A region that has stalled is not passed off as current**, since the tick that is due counts too.

A snapshot or a search that lacks a region's ceiling fails, and names the region. A search says `not_found` only after a quorum of every group has committed the tick that is now.
A watch, GeoJSON, Cursor-on-Target and the map's view go on, and name the region as stale. So they do if a region says that it is over 40 ticks ahead of the clock and of another, until its blocks bear that out. A watch asks again twice a second while a region has not answered, or the clock stands.

While a group that has missed a pause is ahead of the clock, the other regions cannot reach "now". A snapshot of both kinds fails, names those regions, and gives the pause's tick to ask for.
That ends when the group is connected again, since the clock is then levelled. A client's tick never goes back behind one that it has shown.

### When a command is refused

A client's own clock stops for an outage if f+1 servers of one group say so, and no f+1 of one group deny it.
Servers that are cut off may miss a resume or take the split for an outage, and slow clocks put a start in the future. So a client says `not_started`, `paused` or `interrupted` only when
**2f+1 servers of every group have said, since the command was issued, that they know no later schedule, and stood still by their own entries and clocks when they were asked** (`crates/client/src/clock/standstill.rs`). No group can commit then.
A newcomer counts only once it has taken its seat, and a leaver does not count.
That takes a round trip. Without their word the command waits up to two seconds, unless more than f of a group are down and no server has just come back. If the clock still seems to stand,
it is not sent, and the error names the regions that may be running. A gateway calls that `unavailable`.

**Time.** Wrong clocks cannot break P1 to P6: whatever is read at a tick is true of that tick. Nor can they hide a write. **A read of "now" has every command that its regions had acknowledged to anyone
when it began, or else it fails or names the region as stale.** It is never older than an answer that the same client has had, and a gateway is one client. A command is refused as `not_started`, `paused` or `interrupted`
only if no group can commit. [`now.md`](client-time.md) says why. If more than f of a group's clocks are wrong or lie, the group ticks early or late by that much.
Nothing here promises that a tick is on time; the measured
figures are in [`performance.md`](../docs/performance.md). A client asks the servers what time it is, and works by their answers however wrong its
own clock is. The f liars of a group cannot move that time outside the range of the honest answers. A read of "now"
is of no tick before the one that is due by that time, and it waits or fails if its region has not reached that tick. The time is known only to within
the round trip of the quickest recent answers, and answers that leave more than two seconds of doubt are not used. A client can be
misled about the time if half of the groups that it hears from have more than f liars.
