# O80. A search for an entity stalls while one server is shunned and another is silent

**State:** fixed

**Found by.** The outsider, in seed 18805. Seed 18802 also had two liars in a row in one group, and is taken to be the same.

**How it showed.** A command ended as `unknown` after the second that the outsider gives its gateway, though every region kept up. It was answered later, and truly.
In made-up time it takes 137 ticks, against 11 if the first server has not lied. That is within a gateway's usual timeout.

**Cause.** A client does not listen to a liar for `SHUN`, five seconds. If a second server of that group falls silent meanwhile, it hears only two of four.
Two can say where an entity has gone, but only three can say that they do not know (`Query::conclude` in `client/src/locate.rs`), and a region forgets departures after a while, or in a restart.
A shunned server also counts among those that a search awaits, so each search lasts all of `SEARCH_TIME`.

**Fix.** A search for a command does not wait for shunned servers. And once a region has certified that the entity is not there, silence from its group no longer sends another copy there: every region is asked.

**Tests.** `a_search_does_not_wait_for_a_silent_server_because_another_is_still_shunned`.
