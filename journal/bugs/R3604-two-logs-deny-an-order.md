# R3604. Two copies of an order log make the report deny an applied order

**State:** open

**Found by.** A tester who directed an exercise, on real processes.

**How it showed.** Given two evenings' copies of a log, the report listed one order both as applied and as "Not in the recording".

**Cause.** `report/order_book.rs` joins only a ticket's last line to its answer.

**Proposed fix.** Keep one line for each ticket.

**Tests.** `test_an_order_in_two_copies_of_a_log_is_listed_once` is expected to fail.
