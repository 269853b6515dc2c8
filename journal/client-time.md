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
