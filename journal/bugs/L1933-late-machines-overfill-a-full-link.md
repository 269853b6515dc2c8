# L1933. Late machines overfill a link that is really full

**State:** open

**Found by.** [Runs of `overrun.toml`](../late-machines.md#on-links-that-are-really-full) on a busy machine, with the pacer's excuse on and off in turn.

**How it showed.** With the excuse the links dropped 1,502 to 10,120 packets, where they dropped none without. The bystanders' median lag doubled, and 58 to 96 leaders changed, against 34 to 44. The crowd drained sooner, and the bystanders' p99 was lower.

**Cause.** Each end of a path may excuse up to 100 ms, which is all that these routers hold. So between late machines a full buffer can pass for no queue.

**Not fixed.** [Lost packets cannot withdraw the excuse](../late-machines.md#why-loss-does-not-end-the-excuse), since the full size loses them all the time. That entry has the next thing to try. [Rests cannot withdraw it either](../queue-or-route.md#why-this-does-not-mend-late-machines-on-a-full-link).

**Tests.** `late_timers_do_not_let_a_flow_overfill_its_link` is expected to fail.
