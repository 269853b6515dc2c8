# R904. A branch gave a server the address that it had left

**State:** fixed

**Found by.** Reading.

**How it showed.** A branch from before an `address` amendment had the old address in its world file.

**Cause.** A branch takes the members of its tick, so that its id depends on little. But the id leaves addresses out.

**Fix.** Each server gets the newest address that is known. A `--card` still comes first.

**Tests.** `a_branch_from_before_a_server_moved_finds_it_at_its_new_address`.
