# M12. A command that was given up in a long outage undid a later one

**State:** fixed

**Found by.** The review of `b7cb232`.

**How it showed.** The one server that was up in an outage, a liar, kept a command until its tick came round after the resume.

**Cause.** It is the same bug as [G1](G1-outage-command.md).

**Fix.** That of G1: nothing is signed for a tick far beyond what the world has reached.

**Cost.** See G1.

**Tests.** `a_command_that_was_given_up_in_a_long_outage_cannot_undo_a_later_one`.

**Attacked.** See [G1](G1-outage-command.md).
