# G12. A director was told "the clock is unchanged" when it had changed

**State:** fixed

**Found by.** The review of `b7cb232`.

**How it showed.** A gateway was paused while its draft was countersigned. It woke after its deadline and answered `impossible`.

**Cause.** It took silence for a refusal. But any agency can read a draft, and complete it later.

**Fix.** At the deadline it asks the servers. It says that the change failed only if a rival has outranked it, and otherwise that the outcome is unknown.

**Cost.** A change that nobody countersigns ends as `unknown`, or exit code 3, where it was `impossible`, or 2.

**Tests.** `a_director_that_was_paused_is_not_told_that_a_changed_clock_is_unchanged`, `one_agency_cannot_start_the_clock_and_a_second_can_sign_its_file`.

**Attacked.** `unknown` is the true answer, since any other agency can complete the draft in its time. The map shows the gateway's words, with the advice about `--countersign`. The three changed assertions still demand the same reason.
