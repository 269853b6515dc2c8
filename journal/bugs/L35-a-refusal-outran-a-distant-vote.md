# L35. One liar's vote for no block outran a distant mate's vote

**State:** fixed

**Found by.** A second reader, attacking the fix of [L21](L21-quorum-left-to-a-slow-mate.md).

**How it showed.** A group of four had one server 160 ms from the rest, which were 30 ms apart. A liar that prevoted for no block deposed four honest leaders in 10 s.
At 200 ticks a second, with 2 ms and 30 ms, it deposed 23. The tests of [L21](L21-quorum-left-to-a-slow-mate.md) missed it, since their liar only withholds its votes.

**Cause.** The liar's vote and the two near ones make three, which starts the wait for the last. That wait went by the replica's own round trip, which is to the near mates.
So round 0 ended before the distant mate's vote could come, and a leader whose round fails is replaced. Only a block with commands was waited for longer.

**Fix.** In round 0, while a seat other than the leader's has yet to vote, the wait goes by the furthest mate that the leader may need. That leaves out the leader and f-1 others, so a lying leader and its accomplices cannot lengthen it.
It adds no more than the time for commands, 0.8 s at f = 1, and the two are not added together. From f = 2 on a single distant mate is among those left out, which is what remains of L21.

**Cost.** None in a group of equals. Where an honest mate refuses an honest leader's block and a slow liar stays silent, that round can be up to 0.8 s longer.

**Tests.** `a_liar_cannot_end_the_round_before_the_vote_of_a_distant_mate_can_come`.

**Attacked.** A liar that seems distant got the time twice ([L38](L38-waited-for-twice.md)), and could make one honest refusal last for ever ([L37](L37-a-refusal-that-renewed-itself.md)).
At f = 1, 2 and 3, a silent or late leader whose accomplices seemed 0.7 s away cost no more ticks than without this fix, also beside a distant honest mate.
