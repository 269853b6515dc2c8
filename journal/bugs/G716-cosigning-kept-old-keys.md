# G716. A gateway signed with other agencies' old keys after a rekey

**State:** fixed

**Found by.** A reader of the code.

**How it showed.** A gateway with no `--agency` held all four keys. Once the other three agencies had been rekeyed, a pause ended as `unknown`: "it needs the signatures of 2 agencies, and has 1".

**Cause.** It read their keys once, at its start.

**Fix.** For a key that has been replaced, it looks for the new one where it looks for its own.

**Cost.** Each change of the clock reads such a key from its file.

**Tests.** `test_a_gateway_that_holds_other_agencies_keys_signs_with_their_new_ones`.
