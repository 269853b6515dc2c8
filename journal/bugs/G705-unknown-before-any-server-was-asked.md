# G705. An agency or a key was called unknown before any server was asked

**State:** fixed

**Found by.** Testers of amendments and of the clients.

**How it showed.** In a folder that lacked an admission, `baton send offer ID parks` said that there was no such agency, on every try. Python's data frame had NaN for an agency that was admitted after `connect`.
And a machine that was given a new key, and was off during the rekey, was locked out for good.

**Cause.** `send`, `where --of` and `gateway --countersign` looked the name up before any server had answered. Python read the world once. A new key was tried only beside the mark of its draft, and only for the very next amendment.

**Fix.** On a miss they ask, and look again. Every later key in `keys/` that the folder's edition does not list is shown to the servers, unless its mark says that it was for a past amendment or another world.

**Cost.** A copied key whose amendment never passed costs each command a round of refused handshakes, or 5 s while a server hangs, until it is deleted. A misspelt agency is refused a round trip later.

**Tests.** `tests/test_amendments.py`. `--countersign` has no test of its own.
