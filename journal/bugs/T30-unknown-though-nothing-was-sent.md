# T30. `baton send` called the outcome unknown though it had sent nothing

**State:** fixed

**Found by.** A tester, on real processes.

**How it showed.** With every server down, `baton send` exited with 3 and said that the command might have taken effect. It had signed nothing, since nobody had told it the time.
Its help promises 2 for a command that was not sent. Nothing was lost, but a script could not try again without looking first.

**Cause.** Since [O8](O8-send-unknown.md), any timeout was an unknown outcome, wherever the command had got to.

**Fix.** When it has no answer, it stops its client, which says whether it has ever signed a command (`Client::close`). If not, it exits with 2 and says that nothing was sent.
A gateway's client goes on after a timeout, and may still sign the command, so there `unknown` is true.

**Cost.** None.

**Tests.** `a_client_says_what_is_wrong_or_missing` and `a_slow_clock_does_not_make_a_halted_region_look_alive` expected 3 where too few servers were up to tell the time, and now expect 2.
`a_command_that_an_outage_overtakes_is_not_reported_as_failed` still expects 3 for one that was signed. `a_session_has_signed_nothing_until_a_server_may_have_its_command` is new. Two planted bugs in `lab/planted/client.toml`.
The witness demands a cause for such a failure, as it did for the unknown outcome, and now also that the command never applies.

**Attacked.** 893 sends had timeouts of 0.5 ms to 1 s, while servers were frozen and killed and the clock was paused. None of the 690 that said that nothing was sent took effect, and each of the 78 unknown ones did so once.
A second reader found the two changed tests as strict, and the witness stricter. It had also judged reads whose gateway was down, which had the same code, so the new one is now `unsigned`.
