# R3604. Two copies of an order log make the report deny an applied order

**State:** fixed

**Found by.** A tester who directed an exercise, on real processes.

**How it showed.** Given two evenings' copies of a log, the report listed one order both as applied and as "Not in the recording".

**Cause.** `report/order_book.rs` joins only a ticket's last line to its answer.

**Fix.** A line that another file has already given is read once, whatever the files are called. That covers orders with no ticket too, and copies within one folder.

**Cost.** The logs' lines are kept in memory while they are read.

**Tests.** `test_an_order_in_two_copies_of_a_log_is_listed_once`.
