# K67. A route that grows a little holds bulk up for seconds

**State:** fixed

**Found by.** It was among the stated limits.

**How it showed.** In made-up time, the pacer sends 1 MB/s over an idle link, whose one-way delay then grows.

| it grows by, ms | 10 | 20 | 30 | 40 | 60 |
| --- | --- | --- | --- | --- | --- |
| bulk waited for up to, s | 0 | 5.2 | 12.1 | 13.9 | 0.9 |
| it now waits for | 0 | 0.04 | 0.4 | 0.7 | 1.0 |

**Cause.** The pacer took any rise over the shortest delay of the last 10 to 20 s for a queue (`transport/src/delay.rs`). A steady rise counted as a new route only above 40 ms, since honest senders keep a queue that long.

**Fix.** A queue answers to the senders' rate, and a route does not. Congested flows now rest together every 800 ms, and each leaves out the delay that stays level through its rest (`transport/src/pace.rs`). [The journal](../queue-or-route.md) has what else was tried.

**Cost.** In the model, a full link carries 97 to 99% of its rate, where it carried 98 to 100%.

**A client's stream** on a nearly full link fell 11 to 19 s behind before [R60](R60-a-stream-stays-behind.md) was fixed. That figure was not measured again. R60 has what was left: 2.8 s, on a link that is 88% full.

**Tests.** `a_route_that_grows_a_little_holds_bulk_up_no_longer_than_one_that_grows_much` failed before. `a_queue_that_honest_flows_keep_never_comes_to_pass_for_a_route` guards the other side.
