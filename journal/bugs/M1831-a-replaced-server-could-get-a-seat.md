# M1831. A server that was being replaced could be given another seat

**State:** fixed

**Found by.** Reading.

**How it shows.** While a successor has yet to start, `move`, `relocate` or `expel` gives the old server a seat, or gives the successor one, which ends its promises. The groups become whole with the old server still seated, and its operator stops it and destroys its key, as the manual says.

**Cause.** The old server is not retired until the claim, so nothing kept it from being chosen. `admit` could also promise a seat that was promised already.

**Fix.** Neither server is chosen, a draft that names either is refused, and `admit` leaves promised seats alone.

**Test.** `no_later_change_leaves_a_seat_to_a_server_that_is_being_replaced`.
