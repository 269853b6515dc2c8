# G952. The simulator's judge missed an amendment that cut a budget after the healing

**State:** fixed

**Found by.** The simulator, in seed 100002000930000591.

**How it showed.** A client had 13 commands unanswered 19 s after the healing. It was still getting answers, and had the last within a second more.

**Cause.** The fault was the judge's. It fixed the time for the backlog by the quotas at the healing. An amendment cut the agency's budget to 1,500 bytes a second 1.7 s later.

**Fix.** Under each later edition, what is still open of that backlog is timed again, and the longest time counts, from the healing. The first fix timed answered commands again too, which a second reader found too wide.

**Cost.** An agency whose quotas are cut has longer for its open commands. Nothing changes without such a cut.

**Tests.** The seed, which was seen to fail without the fix.

**Read again.** A third reader, of the narrowed fix, found it right. The backlog only shrinks, so no command that is sent after the healing earns time. With the same quotas a smaller backlog needs no longer, so an amendment that cuts nothing earns none.
The time counts from the healing and not from the cut, which errs on the strict side.
