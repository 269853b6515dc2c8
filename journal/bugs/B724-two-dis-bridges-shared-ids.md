# B724. Two agencies' DIS bridges sent different entities under one id

**State:** fixed

**Found by.** A tester of the clients and connectors.

**How it showed.** 2,000 entities came under 1,952 ids.

**Cause.** Every bridge was 47728:1 by default, and each gives out its own numbers.

**Fix.** The default application is the agency's place in the world, from 1.

**Cost.** It changes for every agency but the first. Two bridges of one agency still need `--application`.

**Tests.** `test_two_agencies_bridges_send_under_different_ids`.
