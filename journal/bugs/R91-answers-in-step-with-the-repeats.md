# R91. A slow link whose answers kept step with the repeats was never known to be slow

**State:** fixed

**Found by.** A second reader, attacking the fix of [W43](W43-a-lost-request-counts-as-slow.md).

**How it showed.** By attacking the fix of [W43](W43-a-lost-request-counts-as-slow.md), in the model of [C34](C34-repeats-on-a-slow-link.md), with answers that took 1 to 16 timeouts.
At one speed, blocks took 2.9 times as long as with no repeats, where it had been 1.1 times.

**Cause.** An answer that came within a timeout of a repeat never counted as slow. Repeats go every four timeouts, so on a steady link every answer can come just after one.

**Fix.** A mate's answer is excused only if its last one did not follow a repeat too (`Requester::on_answer`). In the model, the worst case for a group of four is again what it was before W43.

**Cost.** If a mate's requests are lost in three spells, with no prompt answer between them, the third is repeated as late as before W43.
A link still takes one answer longer than then to be known as slow. In the model, that adds up to a tenth on average in groups of seven and ten, and up to four fifths at the worst speed.

**Tests.** `a_slow_link_whose_answers_keep_step_with_the_repeats_is_soon_spared_them`.

**Attacked.** A second reader tried every steady speed from 1 to 16 timeouts, with f = 1 to 3 and liars that are silent or answer just after each repeat. No request is repeated after the second round (`a_slow_link_is_soon_spared_the_repeats_whatever_its_speed_and_the_liars_do`).
If such long answers alternate strictly with short ones, and each comes just after a repeat, each is still repeated. That was left: it costs only bytes, and it looks just like the spells of losses that W43 is about.
