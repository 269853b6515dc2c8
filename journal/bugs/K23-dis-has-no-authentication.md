# K23. Whoever reaches a DIS bridge's port makes the agency's entities

**State:** open

**Found by.** A reader of the journal.

**Cause.** An Entity State PDU holds no secret, and UDP's source can be forged. A stranger can send exactly what a simulator would, so no bridge that serves unchanged simulators can tell them apart.

**Weighed.** A list of senders does only what a firewall does. A second process for the parser would guard the key against a fault in it, but could still report what it liked. Neither was built.

**Tests.** `test_a_stranger_who_reaches_the_port_makes_no_entity`, which is expected to fail.
