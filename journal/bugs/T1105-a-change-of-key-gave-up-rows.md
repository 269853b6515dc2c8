# T1105. A change of key ended the rows under way as unknown

**State:** fixed

**Found by.** A tester of the operator's tools, on real processes.

**How it showed.** An agency's new key reached the director's machine just after the amendment. The player stopped, as it should, but first reported each row under way as `unknown`. Started again with the new key, it played none of them, and half had never applied.

**Cause.** Any error in waiting for a row's answer ended that row for good, also one that says nothing of the row.

**Fix.** If its key is retired, or its client has failed, the player stops and leaves those rows as `sent`, as a kill does. The next run takes them up.

**Weighed.** To stop at every error but a gap in history would let one row that can never be settled hold up the whole list.

**Tests.** `a_player_whose_key_is_retired_leaves_its_rows_to_the_next_run`. It was seen to fail without the fix.
