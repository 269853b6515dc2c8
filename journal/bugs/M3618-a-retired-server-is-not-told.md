# M3618. A server that comes back is not told that it is retired

**State:** open

**Found by.** A tester of the control plane, on real processes.

**How it showed.** A server came back after a takeover, and its group had changed once more. It kept saying `catching_up` and `cut_off`. So did dead servers that `replace` had replaced.

**Cause.** `node/control/farewells.rs` counts only the last change, and only a takeover.

**Proposed fix.** Have `baton status` say which servers are retired. Telling any retired server that dials would let every leaked key take links.

**Tests.** None. There was no time to write one.
