# G952. The simulator's judge missed an amendment that cut a budget after the healing

**State:** fixed

**Found by.** The simulator, in seed 100002000930000591.

**How it showed.** A client had 13 commands unanswered 19 s after the healing. It was still getting answers, and had the last within a second more.

**Cause.** The fault was the judge's. It fixed the time for the backlog by the quotas at the healing. An amendment cut the agency's budget to 1,500 bytes a second 1.7 s later.

**Fix.** The same backlog is timed again under each later edition, and the longest time counts. That is what the agency would have had if the amendment had come before the healing.

**Cost.** That seed is allowed 108 s. Nothing changes without such a cut.

**Tests.** The seed, which was seen to fail without the fix.
