# G37. A branch's cursor that names no world is resumed on the parent

**State:** fixed

**Found by.** A second reader, attacking the fix of [G23](G23-cursor-of-another-world.md).

**How it showed.** By reading the fix of [G23](G23-cursor-of-another-world.md). A reader that gave `resume` without `world` to the parent's gateway got no `reset`, and kept whatever the branch had shown it.

**Cause.** A cursor was only a tick, and a parent does not know that it has branches.

**Fix.** A cursor is the tick plus a number of 49 bits from the world's id (`live/cursor.rs`). A reader that gives it back as it came is resumed in its own world, now on a branch too,
and gets `reset` in any other. So does one that gives a plain tick, or a cursor cut to 32 bits, without `world`. The chance that a cursor falls among the ticks that another world keeps is under 10^-11.

**Cost.** `Update.cursor` and `WatchRequest.resume` have 64 bits, and a cursor is no longer the tick. It stays below 10^15, so any reader of JSON keeps it exact.

**Tests.** `test_a_branchs_cursor_that_is_given_back_as_it_came_is_resumed_only_there`, `a_cursor_is_a_tick_only_in_its_own_world`.
`test_a_cursor_that_names_no_world_is_not_resumed_on_a_parent` could not pass as it was written: it gave the parent its own cursor and demanded a `reset`, which would break the promise that a watch goes on from its cursor.
It now gives the plain tick, which is the number that it gave before. The outsider and `test_a_watch_matches_the_snapshot_of_each_tick_and_resumes_on_another_gateway` took a cursor for a tick, and now read that update's `tick`.

**Attacked.** A cursor had 16 digits, and a tool that keeps 15, as spreadsheets do, would have been resumed a few ticks off with no `reset`. It now has 15. The tests that changed are [as strict](../changed-tests-gateway.md).
Another reader found that one line of an older test could no longer fail, and [tightened it](../changed-tests-exit-codes.md).
