# G802. Under `ulimit -v`, callers that came at once aborted a gateway

**State:** fixed

**Found by.** A tester of the clients.

**How it showed.** With 700 MiB and 300,000 entities, sixteen views, GeoJSON exports or batches at once ended it. In turn they were all served.

**Cause.** The bounds on requests in hand were fixed numbers, whatever memory was left.

**Fix.** Each bound knows what its unit may take. A request waits while those in hand may need the rest. One that is alone is always let in.

**Cost.** Short of memory, such requests take turns, and may end as `exhausted`.

**Tests.** `test_callers_that_come_at_once_take_turns_under_a_limit`.

**Attacked.** Short of memory, even batches of one command took turns, so one for a halted region held up the rest. Small requests no longer wait. Only a tester's script has checked that.
