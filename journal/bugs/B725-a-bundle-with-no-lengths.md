# B725. A DIS bundle whose lengths were zero lost all but its first PDU

**State:** fixed

**Found by.** A tester of the clients and connectors.

**How it showed.** One of three got an entity, and the others were not counted.

**Cause.** A length of zero, which Open-DIS leaves, stood for the whole datagram.

**Fix.** An Entity State PDU's length follows from its count of parameters.

**Cost.** None. Another kind of PDU with no length still takes the rest with it.

**Tests.** `test_a_bundle_whose_lengths_are_zero_is_read_whole`.
