# O82. The outsider counts the ends of waits against `commands_max`

**State:** fixed

**Found by.** The outsider, in seed 18811. By a reading of the code, it is an error of the outsider alone.

**How it showed.** After a storm, one tick had 1,371 answers for an agency whose `commands_max` is 1,000. Those that were shown are `Missed`. Three ticks before, one of its commands was `Busy`.

**Cause.** `commands_max` bounds a tick's inputs, but `Step::charge` counts its answers, and so also those that end waits from earlier ticks.
The outsider also allows `Busy` only for a rogue, though anyone gets it with `WAITING_COMMANDS_MAX` copies waiting. That this was the reason here is inferred.

**Fix.** The outsider keeps each agency's waiting commands. An answer that ends a wait is no input, and `Busy` is deserved while `WAITING_COMMANDS_MAX` wait. The seed was not run again.

**Tests.** `a_command_that_waits_is_an_input_only_when_it_comes`.

**Attacked.** By reading, the first fix excused `Busy` for any order. Now it is deserved only if the entity is not there, or the same client has a copy waiting for it.
