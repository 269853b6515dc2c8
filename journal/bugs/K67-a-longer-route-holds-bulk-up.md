# K67. A route that grows a little holds bulk up for seconds

**State:** open

**Found by.** It was among the stated limits.

**How it showed.** In made-up time, the pacer sends 1 MB/s over an idle link, whose one-way delay then grows.

| it grows by, ms | 10 | 20 | 30 | 40 | 60 |
| --- | --- | --- | --- | --- | --- |
| bulk waits for up to, s | 0 | 5.2 | 12.1 | 13.9 | 0.9 |

**Cause.** The pacer takes any rise over the shortest delay of the last 10 to 20 s for a queue (`transport/src/delay.rs`). A steady rise counts as a new route only above 40 ms.

**Not fixed.** Honest senders keep a steady queue of up to 40 ms, which one path's stamps cannot tell from a longer route. With a lower threshold they would add to their own queue every second, and votes would wait in it.
A fix could use the rests that all congested flows take together every 5 s. None was built.

**A client's stream** on a nearly full link fell 11 to 19 s behind before [R60](R60-a-stream-stays-behind.md) was fixed. That figure was not measured again. R60 has what was left: 2.8 s, on a link that is 88% full.

**Tests.** `a_route_that_grows_a_little_holds_bulk_up_no_longer_than_one_that_grows_much` is expected to fail.
