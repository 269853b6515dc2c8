# M700. `relocate` destroys a busy region's recent history

**State:** fixed

**Found by.** A tester of amendments and the clock.

**How it showed.** A region took 2.6 MiB of blocks a second, and was relocated with no fault. A tick that was 1,500 ticks old, with an acknowledged spawn in it, could then no longer be read.

**Cause.** Each step waited only for a quorum that votes, and a server that is `restoring` votes. So all four seats passed within seconds, and each leaver deleted its replica before any newcomer had fetched it.
A `replace` or `move` straight after another had the same gate.

**Fix.** No seat is handed over unless f+1 of the servers that stay say that they have the history (`check_history` in `amend/src/progress.rs`). One of those is honest. At least 2f+1 stay, so f liars hold up nothing. A new block is no way round this check.

| option | why not |
| --- | --- |
| Wait until nobody is `restoring` | One liar could say so for ever, and block its own removal. |
| Demand 2f+1 members with no trouble at all | A region that is behind the clock has that trouble in every replica, and is just the one that needs moving. A dead server could not be replaced while a mate restores, and a mate restores for longer while one is dead. |

**Cost.** Moving a busy region takes as long as its newcomers need to fetch `keep_ticks`, at 12 MB/s at most. The gate is the submitter's: the council does not apply it.

**Test.** `a_seat_is_handed_over_only_if_an_honest_server_that_stays_has_the_history`.
