# A40. A retirement that named its entity did not keep its place among that entity's commands

**State:** fixed

**Found by.** A second reader, attacking the fix of [A21](A21-an-id-that-two-entities-have.md).

**How it showed.** A client sent a `Set` and then a `RetireSeen` for one truck. The `Set` had to search for the truck, so the retirement applied first and the `Set` never did.
And with the named region slow, a `Set` that was sent after the retirement applied before it. Once it waited, that `Set` went where the forgery had been retired, and was told `Retired` though the real truck lived.

**Cause.** The fix of [A21](A21-an-id-that-two-entities-have.md) put a `RetireSeen` in its region's queue, with spawns and closures, and nothing ordered that against the entity's queue.

**Fix.** It has a queue of its own for the id and the region. The queues of one id take turns: none sends a command while another has an earlier one unanswered (`client/src/commands/turns.rs`).
Its answer no longer moves the id's known place. A client that had last seen the forgery anyway still sends there, which is what is left of A21.

**Cost.** A round trip between a `RetireSeen` and the same id's other commands. Like a plain retirement, it waits behind an earlier command that a halted region holds up, and another client need not.

**Tests.** `a_retirement_that_names_its_entity_waits_for_earlier_commands_to_it`, `later_commands_to_an_id_wait_for_a_retirement_that_names_its_entity`.

**Attacked.** A retirement that named a halted region held up that client's commands for the id everywhere, which is [A50](A50-a-retirement-in-a-halted-region.md). The queues cannot wait for each other in a circle, since the lowest number always has its turn.
