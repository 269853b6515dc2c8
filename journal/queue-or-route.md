# Telling a queue from a longer route

## The problem

Honest flows keep a steady queue of up to 40 ms on a full link. A route that grows by as much looks the same in one path's stamps, so it [held bulk up for 14 s](bugs/K67-a-longer-route-holds-bulk-up.md).

## The rule

A queue answers to the rate of those that fill it. Congested flows already rested together, for 40 ms in every 5 s, to keep the shortest delay true. They now rest every 800 ms, for four times the delay that they see and 40 ms at most.
A flow that has been congested for a second, and has seen its delay stay within 20 ms, takes the lowest of that for the route, up to 40 ms. The receiver already discounts more. The flow forgets it as soon as it sees less.

The discount only ever lowers the queue that a flow believes. So it cannot bring back [the collapse of late machines](late-machines.md), whose spikes are not level and are treated as before.

## What was tried

These are from the model in `transport/src/pace/tests.rs`. Each cell is the p99 queue in ms, and the share of the link that is used.

| | one flow | 30 flows | four flows, 150 ms apart | three on a link that shrinks to a tenth |
| --- | --- | --- | --- | --- |
| before | 7, 0.99 | 35, 1.00 | 31, 0.99 | 50, 0.98 |
| a rest of twice the delay | 8, 0.99 | 38, 0.98 | not reached | 55, 0.96 |
| the same, and no growth in the dip that follows | 7, 0.99 | 33, 0.98 | 20, 0.99 | 47, 0.99 |
| **four times the delay, and no growth in the dip** | 7, 0.98 | 33, 0.98 | 20, 0.97 | 47, 0.97 |

The second row broke two tests' bounds, since the flows took their own rest for room and overshot. The third would do in the model. But a rest must drain the whole queue while votes and small flows go on, or the shortest delay creeps up.
Twice the delay does that only if the resting flows have half of the link, and four times if they have a quarter.

On real processes, 24 servers had links of 100 Mbit/s and 3 s of `overrun.toml`'s crowd. `c56731af` and a build with this and other changes ran in turn, and every audit passed.
The crowd's p99 was 5.8, 6.0 and 6.5 s before, and 5.7, 5.7 and 6.6 after. Its bystanders' p99 lag was 354, 475 and 567 ms, and then 444, 446 and 372. No real route was lengthened.

These were reasoned, and not built:

- **A lower threshold at the receiver** would be one rule in place of two. But all the flows of a path would then discount the queue, also those that have not rested. A small greedy flow could add 38 ms to it every second.
- **Dropping the receiver's rule** for rises over 40 ms. A flow that sends now and then never watches the delay for a whole second, and would be slowed for 10 to 20 s by any longer route.
  A first version discounted any level at the sender too, and so ignored two agencies that reported a queue of 300 ms. `one_agency_cannot_invent_a_queue_with_all_its_servers_and_two_are_believed` caught that.
- **A fixed rest of 40 ms** would cost a full link 4.5%, and a late machine's crowd 40 ms as often.

## Why this does not mend late machines on a full link

[L1933](bugs/L1933-late-machines-overfill-a-full-link.md) needs the opposite: to believe a queue that has been excused. A rest could show it, but a slow host's delay also falls by 40 ms in a moment, several times a second.
Each false sighting would withdraw the excuse, and that is the collapse. An excuse that is bounded by the jumps between stamps would pass the model's test, but not a real full link, where every lost packet makes a jump.
Whether a slow host delays both directions alike is still the question to ask, and it needs a trace on such hosts.
