# G745. Over gRPC, a drive with an empty plan stopped its entity

**State:** fixed

**Found by.** A tester of the clients.

**How it showed.** It was `applied`. JSON refuses the same command.

**Cause.** A plan with no way was read as `Stop`.

**Fix.** In a drive it counts as missing.

**Cost.** None.

**Tests.** `test_a_drive_with_an_empty_plan_is_refused`.
