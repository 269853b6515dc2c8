# L400. A server that fetched blocks across a merge stopped

**State:** fixed

**Found by.** Reading the shared chain as an adversary would.

**How it showed.** A server that was off during a merge, or had lost its disk, panicked with `heights end in order`. So did most of the first twenty storms. A quorum of colluders could cause the same in any world, with a certificate that names a false height or no crew.

**Cause.** One answer to a fetch can hold the block that adopts an amendment and those after it. The replica committed them all inside its old crew, whose consensus counted in other heights. Nothing showed while all heights were equal.

**Fix.** A commit that does not fit the session's place on the chain ends the session. The next begins as after a restart.

**Test.** `a_server_that_was_off_fetches_blocks_from_both_sides_of_the_merge` and `a_certificate_with_a_false_place_on_the_chain_stops_no_server`, in `crates/server/tests/node/chains`.
