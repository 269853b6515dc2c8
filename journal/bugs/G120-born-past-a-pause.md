# G120. An entity that was born past a pause was said never to have existed

**State:** fixed

**Found by.** A tester of the core and a tester of the operator's tools, on real processes.

**How it showed.** A group missed a pause that was signed at tick 47, ran on, and acknowledged a spawn at tick 169. After the resume, `baton send`, a gateway and `baton inject` were each told
"no such entity existed" of it, while `baton where` showed it. The row of the event list was lost. That lasted until the clock had reached tick 169.
It took no pause if the id came from another gateway: one that was 60 ms from the servers, with a clock 80 ms slow, was told so of 100 new entities out of 100.

**Cause.** A region rejects a command that is valid from before its entity's birth. Since [M24](M24-born-ahead.md) a client dates a command after the entity's last sighting, but one that had
never seen the entity went by the clock. So did the player of an event list, always.

**Fix.** Once the clock has been changed, a command for an entity that the client has not seen stays unsigned until the client knows a tick by which that entity was born: the ceiling of its birth region, as
for a read of "now", once that tick is due; or else a sighting, for which it searches after 20 ticks. The command is then valid from the next tick (`client/src/commands/births.rs`).
While the clock has never been changed, no region is ahead of it, so the command is simply valid from after the latest tick that the servers' answers allow to be due.
Its number and its last tick stay as they were. The player asks the same two questions before it dates a row and writes it down (`baton/src/injects/births.rs`).

Sending a rejected command again under a later date was considered, and not done. A rejection would no longer be final, and the command could apply to whatever had been given that id since.

**Cost.** In a world whose clock has been changed, which includes `baton clock start`, a client's first command for an entity takes a round trip more, and at least a tick. In any other it may wait for about the way to the servers. Each row for an entity takes a round trip more, in every world.
If no quorum of the birth region is in reach, both wait for a search, and a row for an id that nobody has waits until one is. A command for an id that is issued while the client is still asking now reaches that entity, where it was rejected before.
If an entity was born more than five minutes ahead, a client's command for it expires; a row waits.

**Tests.** `an_unseen_entity_that_was_born_ahead_of_the_clock_is_obeyed` and the others in `client/tests/session/births.rs`, and on real processes
`an_entity_that_was_born_past_a_pause_obeys_a_new_client_and_a_row`.

**Attacked.** The first cases pass on real processes. So did 6,000 commands for unseen entities, and 3,000 rows through eight kills of the player, half of each with a server frozen. The rows kept their order.
A gateway whose clock is 80 ms slow is no longer told "no such entity" of one that was just spawned through another, if the world was begun by `baton clock start`.
In a world that was made with `--start` it still was, 195 times in 197, since nobody asks until the clock has been changed.
That case now passes, 63 times of 63, and so did 756 commands at 100 ticks a second from clocks up to 3 s slow, over links that were slow in one direction. But a row for an id that was never issued went on waiting, where it used to be rejected, if the player reached only two of four servers or was 600 ms away. The other rows went on. It now waits long enough for the second, and the first is a cost, as above.
A further tester saw that row rejected from 600 and from 950 ms away. With the birth region frozen just before, rows for an entity that had left it were applied 2.9 s late, where it had been 2.4 s (one run each). Later rows and other rows were on time.
