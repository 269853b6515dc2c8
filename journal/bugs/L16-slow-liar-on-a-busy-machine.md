# L16. The outside check blamed a slow liar's mates on a busy machine

**State:** fixed

**Found by.** A run of the outsider that failed.

**How it showed.** On a machine with four times as much work as cores, the check said that a liar led region 1 for most of a siege. Its lie was to be 120 ms late.
In the record, the regions of honest leaders were 60 to 160 ms late at the median, and the liar's 140 to 200 ms.

**Cause.** The check was wrong. A leader is allowed twice the delay that all servers have, or honest ones would be deposed, and [the limits](../../docs/limits.md) say so.

**Fix.** A tick is not counted against a slow liar if most honest leaders' regions had it at least 60 ms late, and the liar's had it at most 120 ms after them (`judge/lateness.rs`).
Every other lie, and every tick in which the machine keeps up, is judged as before. The record that failed now passes. The faults, the load and the seed are the same.
That made the check looser, and such a run is now called unreadable: see [W80](W80-a-slow-liar-was-excused.md).

**Cost.** An overloaded machine shows only that a slow liar costs no more than its delay. The simulator still demands that it is replaced. A record of the check has one more field.

**Tests.** `a_slow_leader_is_hidden_only_while_most_honest_ones_are_about_as_late`.

**Attacked.** The old judge was wrong: from a delay of about 55 ms the allowance covers the whole lie. In the record that failed, the medians over the judged ticks were 92 to 129 ms with honest leaders and 148 ms with the liar, and 285 of its 398 ticks are excused.
In four records of a machine that kept up, 0 to 24 of 400 ticks could have been excused, so a liar that kept the lead would still be caught. Leaving excused ticks out of the total too would fail that first record again, so the judge stays.
It is not exact, since a client sees lateness and not the servers' delay. Nor is it known why some of that liar's ticks were only 15 ms late: a liar that is on time may rightly keep the lead, and would be blamed.
On a far busier machine this check failed again: see [C22](C22-outsider-counted-one-height.md).
