# G3651. An expired token reads through a slow gateway that has heard no server

**State:** open

**Found by.** A tester of the fix of [G3159](G3159-an-expired-token-on-a-slow-clock.md), on real processes.

**How it showed.** The gateway's machine was slow, and no server was up. A person's token that had expired was answered. Writes wait for the servers' time, so they are refused.

**Cause.** Until the servers have told their time, a read goes by the machine's clock. A replay has no servers, and always does.

**Proposed fix.** Have a person's read wait for the servers' time, as a write does. That would not mend a replay.

**Tests.** `test_an_expired_token_reads_nothing_through_a_slow_gateway_that_has_heard_no_server` is expected to fail.
