# G3203. GeoJSON and watches list trucks that were retired next door

**State:** fixed

**Found by.** A tester of reads.

**How it showed.** In a split, up to 45 trucks were `crossing` in the region that they had left, twenty seconds after their retirement, with nothing stale. Cursor-on-Target, views, wide watches and replays did the same.

**Cause.** A release to a region that the reader had not asked for stayed until its source settled it.

**Fix.** The destination is followed for its verdicts, and is named as stale until it has given them. A feature or a marker that is crossing into a stale region is itself marked stale. See [one rule of ownership](../one-rule-of-ownership.md).

**Cost.** The mirror has those neighbours too. A watch waits up to 2 s for one to load. Format 11's cursors stand for tables that still had such trucks, so they now begin with `reset`.

**Tests.** `a_watch_is_true_or_names_what_it_lacks`, which failed without the fix at seed 0, and `a_glance_is_true_or_names_what_it_lacks`.
