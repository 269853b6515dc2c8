# A15. The command that retired a forgery retired the real entity too

**State:** fixed

**Found by.** A second reader, attacking the fix of [A5](A5-a-forged-id-erased-a-release.md).

**How it showed.** An agency retired a forgery while the real entity was frozen. The real one was refused and came back, and a second copy of the command retired it.

**Cause.** A dedup counter goes with its entity. Only an entity that was set aside waited until the retirement was forgotten. One that came back or arrived later did not.

**Fix.** A command is answered `Retired` if its id was retired here since the command became valid, whatever has the id now. That covers every way back,
so an entity that is set aside no longer waits ten minutes after the forgery is retired.

**Cost.** A new rule of execution, which only colluders can bring into play.

**Tests.** `a_copy_of_the_command_that_retired_a_forgery_does_not_retire_the_real_entity`, `an_entity_whose_id_was_forged_is_back_once_the_forgery_is_retired`.
The second replaces `an_entity_whose_id_was_forged_is_back_once_the_forgery_is_retired_and_forgotten`, which demanded the wait. It sends the copy in every tick of the command's life instead.

**Attacked.** By reading. Without colluders no id is live where it was retired. Replicas that have and have not swept an expired record agree, since a command that is still valid outlives that record. The audit judges no such rejection.
The new test is as strict as the old in what the wait was for. The rule holds within one region. For two, see [A20](A20-one-command-in-two-regions.md).
