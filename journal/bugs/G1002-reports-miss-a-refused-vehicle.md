# G1002. Reports miss a vehicle that a closed border keeps refusing

**State:** open. No fix has been tried.

**Found by.** The last check of clients' records, in one seed of 56.

**How it showed.** A keyed vehicle was reported beyond a closed border, at speed 10 and with slow servers in both groups. With a timeout of 3 s, 32 of 63 reports ended as `unknown`, and none of 123 commands.
With the default timeout it was 1 of 13, and at speed 1 none of 60. Format 9 has it too. Nothing that was confirmed is lost.

**Cause,** from reading. A row follows the vehicle to the region that will refuse it, and only then seeks it. No row waits at the source for its return, as a command's copy does. So each try races the 20 ticks for which it is free.

**Test.** `a_vehicle_that_a_slow_neighbour_keeps_refusing_takes_reports`, which is expected to fail. Its control reports the vehicle on its own side.
