# G2. `baton inject` played an expired row after a later one

**State:** fixed

**Found by.** The review of `b7cb232`.

**How it showed.** A player died with a row under way, and stayed down for ten minutes. It then sent that row and the next for the same entity together.
The first had expired, was sent anew, and overwrote the second. Both were reported as applied.

**Cause.** A row left as soon as it was due, though an earlier row may always have to be sent again under a higher number.

**Fix.** A row waits for the end of the earlier rows that bear on it: those that command its entity, board it, or close the same region (`injects/earlier.rs`).
Riders of one vehicle do not wait for each other.

**Cost.** Rows for one entity take a round trip each.

**Tests.** `a_row_that_expired_while_the_player_was_down_does_not_undo_a_later_one`, `a_vehicle_is_not_commanded_until_the_earlier_rows_that_board_it_have_ended`.

**Attacked.** Read for a row that could overtake after an expiry, a restart or a clock that was set back. None was found.
