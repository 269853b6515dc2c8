# T16. An amendment or a row that may have applied was reported as failed

**State:** fixed

**Found by.** A second reader, attacking the fix of [O8](O8-send-unknown.md).

**How it showed.** In a pause `baton amend submit` exited with 2, and the amendment was enacted after the resume. It did the same if it could not print or keep an enacted one.
`baton inject` exited with 1 both for a rejected row and for an unknown one.

**Cause.** Only `baton send` and `baton clock` had the exit code of [O8](O8-send-unknown.md).

**Fix.** All of these exit with 3. `submit` also no longer calls an amendment refused that another agency has just had enacted.

**Cost.** Scripts must know the code. One test and the witness now expect 3 from a player with an unknown row.

**Tests.** `an_amendment_that_may_yet_be_enacted_or_has_been_is_not_reported_as_failed`, `an_answer_that_the_servers_have_dropped_is_found_in_a_recording_and_never_guessed`.

**Attacked.** By reading only. Nothing was found.
