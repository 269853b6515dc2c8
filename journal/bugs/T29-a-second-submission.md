# T29. A refused second submission seemed to take back the first

**State:** fixed

**Found by.** A second reader, from the code.

**How it showed.** `baton amend submit` exits with 3 in a pause. Run again while no server answers, or a group has no quorum, it exits with 2. The first submission can still be enacted.

**Cause.** The 2 is true of that run, which sent nothing. It cannot know of earlier ones, which any agency may have made. But no document said so.

**Fix.** [The document](../../docs/operating.md) and the command's help say that a refusal does not take back an earlier submission.

**Cost.** None.

**Tests.** None are new, since no code has changed.

**Attacked.** On real processes a submission in a pause gave 3, a second with every server frozen gave 2, and the amendment was enacted after the resume, as the document now says. No promise of the frozen list says that a refusal takes back an earlier submission.
