# K44. Two dead seats of the council stop every region

**State:** open

**Found by.** Reading, and listed among [the older faults](../older-faults.md).

**Cause.** With four or five agencies the council is one group, and no region plays beyond its lease.

**Fix.** None was built. A group cannot tell a dead council from one that has paused the world behind a split. So it either stops when its lease ends, or may play through a whole night's pause.

More seats do not help four agencies: if one may lie, a quorum needs three of them. Spare seats in other groups would bear two dead servers, but need a way to take over without a quorum.

[Directing](../../docs/directing.md) says to do nothing if only some servers fail. That stands, and this bug breaks it: after a lease and `outage_s` together, the agencies must resume the world.

**Test.** `a_sound_group_plays_on_while_two_servers_of_the_council_are_dead` is expected to fail.
