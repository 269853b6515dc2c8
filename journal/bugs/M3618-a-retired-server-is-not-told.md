# M3618. A server that comes back is not told that it is retired

**State:** open

**Found by.** A tester of the control plane, on real processes.

**How it showed.** A server came back after a takeover, and its group had changed once more. It kept saying `catching_up` and `cut_off`. So did dead servers that `replace` had replaced.

**Cause.** `node/control/farewells.rs` counts only the last change, and only a takeover.

**Proposed fix.** Tell any retired server that dials, without giving it a link. Simply admitting it would let every leaked key take links.

**Tests.** `test_a_server_that_comes_back_after_two_takeovers_says_that_it_is_retired` is expected to fail.
