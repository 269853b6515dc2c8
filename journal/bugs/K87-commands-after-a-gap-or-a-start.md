# K87. Commands end as unknown after a gap, and a first command is slower

**State:** open

**Found by.** A reader who compared the fault tests with those of `89dbdb8d`.

**How it showed.** A client misses blocks that are then deleted. Its commands end as unknown, though none of those blocks took them. In format 8 they got their true answers.
Beside a silent server, a new client's first command takes five ticks, where it took three. The tests had been changed to expect both.

**Cause.** With [one copy](../one-copy.md), a region soon forgets a command, so a second copy after a gap might apply twice. A new client waits 120 ms for each server's greeting.

**Fix.** None has been tried.

**Tests.** `commands_that_no_deleted_block_took_get_their_true_answers_in_order` and `a_first_command_is_prompt_beside_a_silent_server` are [restored](../restored-tests.md), and expected to fail.
