# M501. A new key waits behind a newcomer that never comes

**State:** fixed

**Found by.** The simulator, in seed 100002000000001012. That was one of 830 seeds in which agencies change.

**How it showed.** One amendment seated a server that never became ready, and a later one changed an agency's key. That agency's commands for the one region then went unanswered.

**Cause.** A region adopts amendments in order, and waits up to `newcomer_ticks` for a newcomer. Until then it took only the old key, and its honest servers served only the new one.
An expulsion was held up likewise, so a lying server of that region could still bring in the retired key's commands.

**Fix.** Only the seats wait. A region that cannot adopt takes the *terms* of later editions, one in a block (`AmendingStep::TakeTerms`), until they are those of the newest: agencies, keys, quotas, heirs and its steward.
Its headers name those terms until its seats have followed (`Amending::Early`). Execution, checkpoints, the audit and a branch go by them, and nobody believes such a header without knowing them. Both are new variants, so no stored header changes.

Of the other options, the first was built and run, and the rest were only thought through.

| option | why not |
| --- | --- |
| Stop waiting once a later edition retires a key: one more condition in `Amendments::is_due` | Both tests of the bug then pass. But the newcomer is seated before its nonce is committed. With one silent mate, no quorum is left to commit it, even after the newcomer has started. Half a minute later the region committed 0 ticks in ten seconds, against 200 without it. A liar could bring that about by asking to change its own key. |
| The same, but only if the leaver is expelled or seems dead | It does nothing if the leaver is sound, and a sound one can seem dead. |
| Enact no change of key while a region waits | The old key would then stay good in every region, and for reading too. |
| Take a later key too, and refuse the old one after a grace, with no change of headers | An heir or an admitted agency could still not command, and the audit could not tell when the old key ended. |
| Vote only for commands under the newest key that the server knows | Mates hear at different times, so they would refuse an honest leader's block. An heir could still not command, since execution decides that. |

**Cost.** A header is up to 37 bytes longer while its region waits. A group that is cut off from every server which knows of the amendment, or has no quorum, still has the old terms, as it must.

**What it leaves** is [C621](C621-no-expulsion-while-a-newcomer-is-awaited.md).

**Tests.** All of `crates/server/tests/node/rekeying.rs`, where `a_newcomer_has_its_whole_time_though_a_key_is_changed_meanwhile` fails under the first option.
`terms_are_taken_in_order_ahead_of_the_seats_and_kept_until_those_follow`, and the audit's `terms_that_skip_an_edition_go_back_or_fall_behind_the_seats_are_a_breach`. The simulator now fails a region that waits with old terms.
