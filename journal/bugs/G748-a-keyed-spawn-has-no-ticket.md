# G748. A spawn with a key that ends as unknown has no ticket

**State:** fixed

**Found by.** A tester of the clients.

**How it showed.** Its answer has the code `unknown`, and nothing to look up. Sending it again is safe, and gives the entity.

**Cause.** A ticket names a command, and such a spawn is several steps in bulletins. The client stops taking them when the call ends.

**Fix.** It gets a ticket. No more steps leave for it, but a creation that has left is followed. The ticket gives the entity if that makes it, and otherwise `expired`.

**Not taken.** Keeping the spawn in force would let it take the place of its caller's newer one, as in [G733](G733-a-spawn-was-answered-from-old-knowledge.md).

**Cost.** A record for each open spawn.

**Tests.** `a_spawn_with_a_key_that_is_unknown_has_a_ticket` and `a_spawn_that_is_unknown_gets_a_true_last_word`.
