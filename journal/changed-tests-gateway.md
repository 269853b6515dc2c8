# A second reader on the gateway's changed tests

The fixes of G35 and G37 changed tests. Somebody who wrote none of those changes has read each against `3c8ded8`.

| test | what changed | finding |
| --- | --- | --- |
| `test_a_cursor_that_names_no_world_is_not_resumed_on_a_parent` | It gives the update's tick, and not its cursor. | The old test was wrong: it demanded a `reset` for the parent's own cursor, which a watch must go on from. The new one sends the same number as before and demands the same. What it stood for is now shown with a real branch, in both directions. As strict. |
| `test_a_watch_matches_the_snapshot_of_each_tick_and_resumes_on_another_gateway` | It files states under `tick`. | As strict. It still resumes from the cursor, and demands exactly the next tick and no `reset`. |
| the outsider's watches | They report the `tick` of an update that has a cursor. | As strict. A stale or partial update still counts as zero. Left as it was, the check would have compared a cursor with a tick, and so could hardly have failed. |
| the proxy in `test_tokens.py`, and `convict` in `test_map.py` | They pass the proof on. | As strict: no assertion changed. The proxy now stands for one that passes that header on, which the documents demand. |
| `test_an_open_map_gives_an_impostor_nothing_and_outlasts_a_restart` | The impostor is lent the token for its proofs. | As strict. Without it the map would throw its lies away, and the test would no longer try them. What the impostor overhears is checked as before. |

The simulator's `check_sound_regions` was read too. It only adds a demand, in runs in which a region has forked.
