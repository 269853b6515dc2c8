# T3614. `baton status` exits with 0 in a split

**State:** open

**Found by.** A tester of faults and recovery at full size, on real processes.

**How it showed.** With three tenths of the regions cut off for 15 s, it said `ok` and exited with 0, while it listed over 200 held entities.

**Cause.** `commands/status.rs` looks only at quorums, stalls and seats.

**Proposed fix.** Report how long a border's oldest release has been open. Exit with 1 beyond 3 s, and name the neighbours that cannot reach each other.

**Tests.** `test_status_is_unwell_while_a_split_holds_a_border` is expected to fail.
