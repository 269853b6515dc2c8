# G400. A retirement that was under way in format 8 could take both entities of a forged id

**State:** fixed, before any release had it

**Found by.** A second reader of [one copy at a time](../one-copy.md). It stood as a limit, with no test.

**How it showed.** After the upgrade, an event list's player sent the row again and retired the real entity. A liar had kept a copy from format 8, and had it played on the forgery.

**Cause.** A retired entity leaves no dedup counter. Format 8 recalled such a retirement, and that client code had been deleted.

**Fix.** Regions still have the rule for a recall, since old blocks need it. So the player recalls the old command from each region that its journal names, in turn (`Session::recall`).
The row is then sent under a new number, as a pinned copy. `send_again` refuses a plain retirement.

**Not taken.** Waiting for the old copies to expire takes five minutes. Keeping unpinned copies out of mempools would not stop a block that was locked before the upgrade.

**Cost.** A round trip for each such region, once. The row waits while one of them is halted, as in format 8.
Other commands of format 8 were signed for several regions at once, and have no recall. So one of those can still reach both entities, as it could [then](A67-a-rejected-command-reaches-the-other-entity.md).

**Tests.** `a_retirement_that_was_under_way_in_format_8_retires_no_second_entity_with_the_same_id`, on real processes, and `a_retirement_of_an_earlier_session_is_recalled_and_never_sent_again`.
`a_player_that_was_killed_retires_no_second_entity_with_the_same_id` now stages its earlier run with `send`, and asserts the same.
Another reader found it as strict. The earlier copy has the same id, which is now asserted, and applies in the same region. The player finds it by that id. The first test sends a true copy of format 8.
