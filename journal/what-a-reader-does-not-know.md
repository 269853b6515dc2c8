# What a reader does not know

**Problem.** In three places a gateway or its map answered from what it had yet to read.

- After one search in a world of 1,024 regions, a gateway called up to 6 of 8 healthy servers unreachable, and up to 512 regions not `ok`.
- A large replay gave the closures of its last checkpoints ([B743](bugs/B743-a-large-replay-has-old-closures.md)).
- The map headed every failed find "Not found", and dated old news to when the page opened.

**Rule.** What has not been read is `unknown`. It is never taken for silence, for absence, or for the present.

## A gateway that is behind

There were two causes. A server's status answer waits behind the old blocks that it has sent, and after a second that counted as silence.
And an answer does not name its question, so a late one passed for the next survey's, and its old ticks for lag.

| option | verdict |
| --- | --- |
| Survey over connections of their own | The best answer, since the status would stay true under any load. It doubles each gateway's 800 connections, and a faster load may make it needless. Not built |
| Call the gateway behind when its thread is never idle | One agency that floods it could then hide every dead server. Not built |
| **A server whose frames are still coming is not silent** | Chosen, with the addition below |

With that rule alone, a gateway of the same world still called two servers unreachable in one status of seven. Which way their answers were lost was not traced: one that is behind asks late, and may lose links.
So for 10 s after it has found itself behind, it blames no server that it has heard in the last 10 s. A liar can put off the naming of a dead server by that long, and no longer. In 36 statuses of the same run it then blamed no server. It once found 32 regions late, as did a gateway that was not behind.

A region is `unknown` only if the unread answers could give it the quorum that it lacks. So f liars cannot hide a region that has lost more.
A server that owes an answer is not asked again until that has come, or until a later answer about the time shows that it never will. Counting the answers owed would be simpler, but the frames of a shunned server are dropped unread, and the count would then be wrong for good.

`baton status` has a client of its own that follows no region, so it is not affected.

## A replay's closures

| option | verdict |
| --- | --- |
| The recorder writes an index of closures | Nothing certifies it, so whoever hands over a recording could hide a closure. An older recording would be read through before it is served. Not built |
| Wait for the blocks, and fail at the timeout | A large world that plays fast would have no status at all. Not built |
| **Read from the last checkpoint for a second, and call the rest `unknown`** | Chosen. It is always right, reads nothing at the start, and keeps what it has read |

The cost is that a large world which plays faster than two threads read shows no closures for some regions, and its header counts them. That was not timed on a world of many entities.

## A parked entity's speed

`speed_mps` was the speed of the last order. It is now the speed over the ground, and `planned_speed_mps` has the other. Exports, Python, DIS and TAK already went by the velocity.
`baton snapshot --json` keeps the old meaning, because the stored worlds of earlier formats hold its answers, and must give the same ones.

## Tests that changed

| test | change |
| --- | --- |
| `test_a_replay_of_a_large_world_has_the_closures_of_its_own_time` | Its case that was expected to fail asked for an exact count at the first request. It now asks that the first answer has the closure or says `unknown`. The rest is as it was |
| the two `test_a_replay_that_plays_shows_a_closure_…` | They allowed any number of wrong answers before a right one, and now allow none. The first no longer asks that the region is loaded, which was the old means |
| `test_a_replay_of_many_regions_…` | Its made-up status has an `unknown` region in place of an old one, which a gateway no longer gives for closures |
| `test_a_gateway_that_has_heard_no_server_shows_no_time` | The log says `already` in place of `?`. Neither is a time |
| `test_a_card_says_why_old_handoffs_are_not_shown` | It asks for the true reason |
| `test_a_layer_of_geoparquet_…`, and the outsider's judge | They check `planned_speed_mps` as they did `speed_mps`, and the latter against the motion |

## Trial runs

- A gateway of 1,024 regions and 100,000 entities was frozen for nine tenths of the time during a search. Once it was behind, one server was killed and another frozen. It named both within 13 s, and blamed no other. A gateway that was not behind took under 3 s.
- A replay of 272 regions and 120,000 entities was asked for every 5th, 30th and 100th tick across three closures, as fast as it answered. All 213 answers for those regions were right.
- A parked engine had the speed 0 in `baton where`, a snapshot's text, HTTP, GeoJSON and Cursor-on-Target. `baton snapshot --json` had it only as a velocity, and now has `actual_speed_mps`.
