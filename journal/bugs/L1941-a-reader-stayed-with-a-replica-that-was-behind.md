# L1941. A reader stayed with a replica that was far behind its group

**State:** fixed

**Found by.** Reading, after the same run as [L1940](L1940-a-crowd-of-clients-never-got-its-links.md).

**How it showed.** Groups that had one replica far behind were up to 17 s late at their readers.

**Cause.** After two changes of replica a reader blames its link, and gives each replica 8 s. It did so even if the replica itself said that it was behind, and it could turn to another such.

**Fix.** A replica that lacks what f+1 had before it was asked gets only the short turn, does not count against the link, and is chosen last.

**Tests.** `a_reader_soon_leaves_replicas_that_are_behind_their_late_group`.
