# G1812. Orders were logged in a file that had been deleted

**State:** fixed

**How it showed.** The folder `orders` was removed while the gateway ran, as an operator would do after archiving it. People's later orders applied, and were in no log. Compressing the current file would do the same.

**Cause.** The gateway kept its file open, and writes and syncs of a deleted file succeed.

**Fix.** Before each write, the gateway begins a new file if its path no longer names the open one. It checks again after the sync, and otherwise refuses the order.

A full disk also got one more empty file for each refused order. An empty file is now used again.

**Tests.** `test_no_order_applies_unlogged_once_the_log_is_taken_away`. The empty files were seen by hand, on a small `tmpfs`, and their fix has no test.
