# K46. Two slow runs that were not traced (K46 and K50)

**State:** fixed

**Found by.** The authors of [the mirror](../mirror.md) and of [one copy at a time](../one-copy.md).

**How it showed.** A gateway had not loaded a running world of 8 million entities after 135 s. And a client with a backlog answered nothing for 15 s, at a load average of 150.

**Cause.** A gateway checked a certificate for each old block, on one thread, and so fell behind while it loaded. It also gave a fetch up after two minutes, which [G176](G176-a-checkpoint-too-slow-for-a-client.md) ended.
The client's silence at that load was never traced.

**Fix.** [Runs](../runs.md). A gateway loads 1,024 regions with 10 million moving entities in 19 s.

**Tests.** `crates/client/tests/session/forgeries/runs.rs` and `crates/gateway/src/mirror/tests/runs.rs`.
