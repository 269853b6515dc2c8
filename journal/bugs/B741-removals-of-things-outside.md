# B741. A bridge that started in a halt kept removing things outside the world

**State:** fixed

**Found by.** A tester of the bridges' fixes.

**How it showed.** 5,000 things outside the world made over 16,000 removals in 40 s.

**Cause.** The fix of [B703](B703-a-deletion-after-a-restart.md) took each such packet for a deletion, until every region had been seen.

**Fix.** Such a packet removes only a thing that is followed or adopted.

**Cost.** An entity that left the world while no bridge ran stays until it is adopted and heard again, or times out.

**Tests.** `an_unknown_thing_outside_the_world_makes_no_row`.
