# R1203. A recorder ran with no name, and did not say so

**State:** fixed

**Found by.** Trials of [named recorders](../named-recorders.md), on real processes.

**How it showed.** An agency had eight names waiting for consent. Its ninth recorder went on recording, with no name and no message.

**Cause.** The council ignores such a request, and the recorder asked again for ever.

**Fix.** It ends with an error if its request would not change the council's entry.

**Tests.** `a_long_hold_is_not_approved_unseen_and_a_name_that_cannot_be_listed_is_an_error`.
