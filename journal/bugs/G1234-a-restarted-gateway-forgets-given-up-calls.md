# G1234. A write that was given up can undo one that goes through a restarted gateway

**State:** open

**Found by.** Reading [the rule for given-up calls](../given-up-calls.md). It has not been shown on real processes.

**How it would show.** A gateway has signed a write and sent it to the servers, where it waits for its agency's budget or for a halted region. The gateway dies, and the caller writes again through its successor, or through another gateway.
The old write then applies after the new one.

**Cause.** The order of an entity's writes is kept by one gateway's client, in memory. Only the call's last tick outlives it. A caller that waits for that tick is safe, but Python does not wait, since its last tick is five minutes away.

**To try.** Let the last tick follow the call's timeout, so that the wait is short, and have Python wait when the greeting comes from another run of the gateway. A command that is `unknown` would then no longer stay in force for five minutes.

**Tests.** None.
