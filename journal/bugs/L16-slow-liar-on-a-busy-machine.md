# L16. The outside check blamed a slow liar's mates on a busy machine

**State:** fixed

**How it showed.** On a machine with four times as much work as cores, the check said that a liar led region 1 for most of a siege. Its lie was to be 120 ms late.
In the record, the regions of honest leaders were 60 to 160 ms late at the median, and the liar's 140 to 200 ms.

**Cause.** The check was wrong. A leader is allowed twice the delay that all servers have, or honest ones would be deposed, and [the limits](../../docs/limits.md#as-a-leader-or-a-clients-replica) say so.

**Fix.** A tick is not counted against a slow liar if most honest leaders' regions had it at least 60 ms late, and the liar's had it at most 120 ms after them (`judge/lateness.rs`).
Every other lie, and every tick in which the machine keeps up, is judged as before. The record that failed now passes. The faults, the load and the seed are the same.

**Cost.** An overloaded machine shows only that a slow liar costs no more than its delay. The simulator still demands that it is replaced. A record of the check has one more field.

**Tests.** `a_slow_leader_is_excused_only_while_most_honest_ones_are_about_as_late`.
