# K14. A replay followed one side of a fork in silence

**State:** fixed

**Found by.** A reader of the journal.

**Cause.** [R717](R717-readers-follow-one-side-of-a-fork.md) left it out.

**Fix.** The gateway compares the recordings where they overlap, and refuses to start if they disagree. Each can be replayed alone.

**Tests.** `a_fork_between_two_whole_recordings_is_reported_however_they_are_joined`.
