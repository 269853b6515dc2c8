# T3158. An import held up a revocation

**State:** fixed

**Found by.** A tester who directed an exercise.

**How it showed.** Beside an import of 4,000 Cyrillic names, a revocation took 23 to 40 s.

**Cause.** The list was locked while the table was read and the result printed, and each row folded every listed name.

**Fix.** Names are indexed. The table is read before the list is locked, and nothing is printed until it is free.

**Left.** An import that is suspended in the few milliseconds for which it writes the links and the list still holds the lock.

**Cost.** None.

**Tests.** `test_an_import_that_waits_for_its_table_holds_up_no_revocation` failed without the fix.
