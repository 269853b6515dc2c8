# G730. Callers guessed from an error whether a request had had an effect

**State:** fixed

**Found by.** A tester of the whole system under faults, and a reader of the code.

**How it showed.** An expelled agency's gateway answered every new command as `unknown`. By the code, a table of rows or a change of the clock that had been sent was answered `forbidden`, if the key was retired meanwhile.

**Cause.** The session knows whether a command was left unsent or is in doubt. `Reply` flattened both into one `Error`, and three callers each kept a list of the errors that they took for refusals.

**Fix.** A request that would change the world fails with `Failure::NoEffect` or `Failure::Unknown`. Whatever goes wrong after the client has taken it is unknown, unless the session says otherwise.
A client whose key is retired refuses new requests before it takes them.

**Cost.** Rust programs that match on the error of such a `Reply` must match on `Failure`. `?` into an `Error` works as before.

**Tests.** `a_retired_key_leaves_what_was_taken_in_doubt_and_has_the_rest_refused`.
