# L1910. A client with many new keys read the whole world, and never got them registered

**State:** fixed

**Found by.** `cinderline-field` at its full size.

**How it showed.** 96% of a million reports a second failed, the links nearly filled, and commands' p99 rose from 1 s to 123 s.

**Cause.** A key's home may be any region, and a client read each region that it wrote to for 100 more ticks. With a few thousand new keys that was all 4,096 regions. It fell behind, so its keys' next steps were late, and renewed every subscription.

**Fix.** It goes round the homes, 512 at a time, and reads each only until that has answered. [The journal](../visits.md) has the figures.

**Tests.** `homes_are_read_a_few_at_a_time_and_only_until_they_answer`, and the others of `reports/visits.rs`.
