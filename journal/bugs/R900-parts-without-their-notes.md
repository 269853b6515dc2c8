# R900. Parts without their notes gave wrong times, and a sound world was called broken

**State:** fixed, but for what [K10](K10-a-schedule-that-is-left-out.md) says

**Found by.** A tester of the operator's tools, on real processes.

**How it showed.** The crews' parts were moved to an archive, or a rotten part of notes was moved away. An export's times were then early by a whole pause, with no warning. An auditor who lacked an amendment got `BROKEN WrongEdition`.

**Cause.** Only the notes had the schedules and amendments, and nothing showed that some were missing.

**Fix.** Each part with blocks gets a copy of those that it needs. A reader adds the copies of the part that goes furthest, so it opens one more index and not all. A recording with neither notes nor copies gives no times.

**Cost.** Each part holds every amendment, and each schedule of its hour. The format is the same.

**What is left.** Parts of format 9 have no copies. With only their newest notes lost they still give wrong times, and an auditor still needs their amendments.

**Tests.** `parts_that_have_lost_their_notes_give_true_times_or_none`. It was seen to fail without the fix.
