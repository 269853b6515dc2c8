# K87. Commands end as unknown after a gap, and a first command is slower

**State:** open

**Found by.** A reader who compared the fault tests with those of `89dbdb8d`.

**How it showed.** A client misses blocks that are then deleted. Its commands end as unknown, though none of those blocks took them. In format 8 they got their true answers.
Beside a silent server, a new client's first command takes five ticks, where it took three. The tests had been changed to expect both.

**Cause.** With [one copy](../one-copy.md), a region soon forgets a command, so a second copy after a gap might apply twice. A new client waits 120 ms for each server's greeting.

**Tried.** Each copy was made valid for its command's whole life, so that its dedup counter outlasts a gap, and was sent again after one. The commands that no block had taken then got their true answers.
But a client's first command was again put off by other clients' counters ([G121](G121-sixty-four-sends.md)), and a signed copy outlived a missed pause ([M802](M802-a-missed-pause-lengthened-a-commands-life.md)). Both happen in plainer use than this bug.
The trial also told `Replayed` or `Expired` of commands that had applied. Those could be called unknown again, but the long counters cannot be spared.

**Why.** A counter's length is signed before any gap is known. Once it has run out, a region whose deleted blocks applied a `set` that was later overwritten is the same as one that never saw it. So no client can tell them apart.
A gap takes an absence of over `keep_ticks`, two minutes by default, and after five the command has expired anyway. `unknown` is true meanwhile.

The wait for greetings keeps retired keys from dating a new client's lists. It costs 120 ms once, and nothing was tried for it.

**Tests.** `commands_that_no_deleted_block_took_get_their_true_answers_in_order` and `a_first_command_is_prompt_beside_a_silent_server` are [restored](../restored-tests.md), and expected to fail.
