# G3407. Commands that a change of key cut short had no ticket

**State:** fixed

**Found by.** A tester of the clients and connectors.

**How it showed.** A gateway got its agency's new key a few seconds late. Twenty commands were `unknown` with no ticket, and all took effect once it had the key.

**Cause.** A client that is shut out told its callers so, but kept their writes in force without abandoning them. Nothing kept their fates, and later writes did not overtake them.

**Fix.** It abandons them, and the gateway gives the ticket. Batches of rows had the same mistake. They now end as at their timeout, so a spawn with a key has its ticket too.

**Cost.** None.

**Tests.** `a_retired_key_leaves_what_was_taken_in_doubt_and_has_the_rest_refused`.
