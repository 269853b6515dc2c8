# G19. A command for an entity that was retired long ago gets no true answer

**State:** fixed

**Found by.** The review of `b7cb232`.

**How it showed.** On a healthy world a gateway said `unknown`, `baton send` said that the command might yet apply, and `baton inject` sent its row for ever.

**Cause.** Regions forget a retirement after 12,000 ticks, and a branch at once. Each then only says that the entity is not there, until the command expires.

**Fix.** When a command has been turned away for a second, the gateway and `baton send` search for its entity. If it is nowhere, the client gives the command up.
It sends no more copies, and reads every region that had one to the end of that copy's life. Only then does it say `not_found`.
If a copy was applied after all, it says that. So the reason rests on the search, but that the command never applies rests on certified blocks.
`baton inject` rejects an expired row whose entity cannot be found.

**Cost.** The answer takes about 120 ticks, and has no certificate. A command that is slow to find its entity costs a search.

**Tests.** `a_command_for_an_entity_whose_retirement_is_forgotten_is_not_unknown`,
`a_row_for_an_entity_whose_retirement_is_forgotten_ends`,
`commands_for_an_entity_whose_retirement_is_forgotten_fail_once_they_are_given_up`,
`a_command_that_is_given_up_after_a_copy_was_applied_unseen_is_told_as_applied`.

**Attacked.** Read for a copy that outlives the wait, through resent lists, earlier owners, a clock that is set back and trimmed history. None was found. A search is told of releases that were settled lately, so an entity that crosses to and fro is not missed.
