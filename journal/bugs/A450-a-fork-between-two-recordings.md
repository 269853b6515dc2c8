# A450. The audit passed two recordings that held the two sides of a fork

**State:** fixed, before any release had it

**Found by.** A second reader of [recordings in parts](../recordings-in-parts.md), whose author had named it as a limit.

**How it showed.** Each side of a fork can be a sound history. So `baton audit ours --with theirs` would say that the promises about blocks had held, with the proof of a fork in its input.
The same went for parts that were copied into one folder.

**Cause.** Each tick of a region was read from one part. A fork showed only where the reader changed parts, or in a checkpoint.

**Fix.** The audit first reads every part's blocks where parts overlap, and weighs two rival headers as evidence. If the region's seats have changed since, either could be a forgery by retired keys,
and it exits with 3. A rival without a true certificate is passed over.

**Cost.** Overlapping blocks are unpacked once more, which was not timed. Signatures are checked only where headers differ. Without an overlap nothing more is read.
For `custody`, `export` and `branch`, see [R717](R717-readers-follow-one-side-of-a-fork.md).

**Tests.** `a_fork_between_two_whole_recordings_is_reported_however_they_are_joined` and `a_rival_in_a_second_recording_is_a_fork_unless_it_is_uncertified_or_its_roster_has_changed`.
