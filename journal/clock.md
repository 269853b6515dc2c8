# The clock

**Problem.** Ticks followed the wall clock from the moment that the world file was made. Servers that were off for 12 hours played out the
whole night when they came back, and nothing could be paused. [`docs/clock.md`](../docs/clock.md) says what was built. This says why.

## Change when ticks are due, and nothing else

The other way is to tick on with motion frozen. That puts a second clock into every motion and into the audit, and still owes a night's ticks.
A schedule also cannot be an input of a block: a paused world commits nothing, so it could never resume. It need not be one, since no
promise but progress depends on it. So it is gossiped, and the highest number wins.

**Who holds it.** Putting it inside the shared `World`, behind a lock, would have changed no caller. But the simulator's servers share one `World`,
so a schedule would have reached all of them at once, and the cases worth testing could not happen. Each server and each client owns its copy.
A replica reads it through a plain reference, and a world whose clock nobody has touched sends no message about it. An answer about the time is one byte longer.

## An outage of everything, or only of us?

| option | why not |
| --- | --- |
| Operators install a schedule before they start the servers. | Servers restart by themselves when the power returns. |
| A server that starts far behind waits for an operator. | So would a group that was merely off while the rest ran on, and machines that slept never restart. |
| Replicas stop voting. | Regions stop at different ticks, so the world cannot be read, and it looks like a stall. |
| **Stop at the latest tick that any region is proven to have reached, if the next has been due for a minute.** | Chosen. |

The proof is a quorum's votes, so a liar can neither start the clock nor stop it. To the replicas it is just a schedule that ends.

The first version counted only commits. A commit is flushed up to 400 ms after clients hear of it, since the locks already make it durable. The test of a paused night
then failed on quiet machines, four times, and never on a busy one: the servers never became healthy in the morning. Its logs were not kept, but a test that restarts a server just after the last commit shows what most likely
happened: the world came back one tick short of its pause, and called that an outage. Counting a server's own lock mended that, and the simulator
soon had seeds in which servers disagreed for good on where they had stopped. Locks are now passed on with their polkas.

## A signature that is kept for later

Whoever is asked for the last signature can keep the schedule and bring it out hours later. A late pause would leave every region hours ahead of the clock, and a late
change of speed would make hours of ticks due at once.

- Refusing whatever changes the past does not work between servers. One that was off must learn of the pause that it missed, and one that is a millisecond late would differ for good.
- Having a lone holder give its schedule up again is consensus by another name. It was thought through, and not built.
- **Chosen:** a client's schedule must leave the past alone. One contact is believed for a minute. After that, servers of f+1 agencies must hold it. Clients always want f+1.
  And a schedule that leaves the world over `outage_s` behind interrupts it, so it cannot race.

What is left: an agency that holds such a schedule can show it to one honest server at the last moment, and vouch for it to the rest later. It needs f honest signatures
on that very schedule, `baton clock` names the server that disagrees, and the next change of the clock ends it.

## What the simulator found

Seeds from 10,000,000,000 on have a careless director. Of the first 600, three failed.

- **Commands dated in time that was given up** (10000000506). A client took commands while the servers were out, dated them by the old schedule, and after `resume` waited for those
  ticks, with every later command queued behind. After a night that is twelve hours. They cannot be dated again: the entity forgets a command when its validity ends, so the old
  copy could apply a second time. The client now gives them up as unknown. The judge then saw an old copy rejected as `Replayed`, and was told that a command which is given up may be.
- **A command that was given up undid a later one** (10000164990, and four more in 14,000 seeds). An entity refuses a client's earlier commands only while the later one is valid, and
  the later one was now valid for less time. After a set-back, commands stay valid until the old copies have expired.
- **Mempools kept the commands of that time** (10000167747) until the clock came round to them again. A replica now drops them.
- **The judge looked only every 100 ms** (10000000280), which is two ticks. With a resume at an arbitrary moment it met a proposal that was made ahead every time, and called it a leak.
  Directed seeds look every 10 ms.
- **Honest leaders deposed at speed.** Six of the first 2,000 seeds ended so. In the one that was read (10000000240) the group was always late, and a replica gave up on its leader at
  every height. It has passed since [two heights are in flight](two-heights.md).
- **A leader deposed for following a rival** (10000000708). Of two resumes with one number the leader had the faster for 15 ms, and its first block looked as if it had been announced early.
  Lateness is now not booked for a block that came within a step's time of a new schedule. The first fix went by when the block was reviewed, and so missed
  one that was proposed ahead (10000010370).

A sweep of 30,000 seeds, before the last three of these fixes, failed 35: 16 deposed an honest leader, 10 kept commands, 7 applied one out of order, one was idle and one left a replica behind.
[Bugs](bugs.md#open) has what remains.

Reading the simulator's faults showed one more before it ran: a server told each client of a change only once. An answer about the time now names the server's clock, and a client that differs asks again.

## The morning after

`two-days.toml` switches every server off in a pause. All 24 regions then changed their leader at the resume, which took 91 ms where a plain one takes 53. A leader may
propose without waiting for its disk, so after a restart it assumes that it has. In a pause it now logs that it has not, and gives that right up until its next vote.
The same resume then took 53 ms and changed no leader. Both figures are from a loaded machine.

## Speed

At 5x, `two-days.toml` met every bound, and its median command took 226 ms. A client signed once a tick, so 100 times a second for each of twelve agencies,
and a server's share for checking clients' signatures keeps to wall time. A client now sends no more often than in real time, and the median became 49 ms
(one run each, on a loaded machine).
