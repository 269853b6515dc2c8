# R20. After a full link, a silent replica gets a long turn

**State:** open

**How it showed.** In a test of the fix for [R12](R12-copies-in-overload.md). For 15 s every replica said that it was ahead, and no block got through. The next in turn was silent, and was left only after 8 s.

**Cause.** Once more than f replicas have been too slow within 30 s, an honest one was, so the fault is taken to be the link's or the client's. Each further change then doubles a turn, and any gain on the group keeps it.
Nothing tells the client that its link has become free. A stall in which an honest replica has precommitted a block, and f others say that they have, looks the same.

**Fix.** None. To a client, a replica that sends nothing looks like one whose long block is still on the link. Only another request for blocks tells them apart, and on a full link that is the copy which R12 is about.
A client could tell if the transport said how many bytes of an unfinished frame have come, though a liar could then drip those.

**Cost.** A stream that is already behind loses up to 8 s for each of f liars in a row, or gains only slowly for 30 s. The seats take turns, and one punctual block ends it.

**Tests.** Expected to fail: `a_reader_soon_leaves_a_silent_replica_though_all_have_lately_been_too_slow`.
