# G121. After 64 runs of `baton send`, an entity took no new client's command for five minutes

**State:** fixed

**Since format 9.** A command has [one copy outstanding](../one-copy.md), whose dedup counter lasts 200 ticks. A copy that is put off is followed by one with a later date, which no merged counter covers. Only 64 clients that have each sent more than one command within ten seconds make another wait, and for no longer than that. The rest of this file is of format 8.

**Found by.** A tester of the core and a tester of the clients, on real processes.

**How it showed.** A shell loop set one truck's attributes in a calm world. The 65th `baton send` and all after it ended as unknown, and the agency's gateway waited for five minutes.

**Cause.** Each run is a new client, and leaves a dedup counter on the entity for as long as its command is valid. An entity has room for 64, and was `Busy` for every other client.

**Fix.** An entity that is full merges its oldest counters that stand at 1 into one, which keeps only the tick at which the last of them expires (`region/src/tick/dedup.rs`). A first command that expires by then,
from a client with no counter, may be a repeat and is `Busy`. So none applies twice. A counter above 1 is never merged, since it also keeps a client's commands in order.
A gateway numbers its commands from 2, so none of its own is ever put off in that way.

Two other ways were considered. With a shorter validity, a loop of 20 runs a second still fills the counters. One client id for all runs needs a number on disk, which a copied folder would repeat.

**Cost.** A region's rules have changed, though no encoding has.

**What is left.** An entity's memory of its clients must be bounded, since it travels with it. So a client's very first command is put off until it expires if 63 newer clients overtake it on one entity, which takes that many at once, or a loop of them while the first is held up. Players' rows are valid for twice as long, so as many players with one row each keep `baton send` out.
An entity is still `Busy` for new clients while 63 others have counters above 1, as that many gateways would, or one that is restarted that often in five minutes and commands it each time.

**Tests.** `any_number_of_clients_with_one_command_each_are_obeyed_once_and_lock_nobody_out`.
`an_entity_is_busy_until_some_of_its_64_clients_expire` now fills the entity with counters that stand at 2, and asserts what it did before. `a_gateway_sends_no_command_that_a_merged_dedup_counter_can_put_off`.
Expected to fail: `a_clients_first_command_is_obeyed_however_many_others_have_overtaken_it`.

**Attacked.** On real processes, 428 runs of `baton send`, 60 commands of restarted gateways and 90 players went to two aircraft that crossed 350 times, while one or all servers were killed.
Eight players then lost their journal's last line, and sent their rows again. Nothing applied twice or out of order, every outcome was true, and the audit agreed. Five of those rows waited until they had expired to learn theirs.
The changed test is as strict as before: it makes the same assertions of an entity that is still full.

Two lock-outs were left. One loop of runs is enough to overtake a first command: a gateway that was cut off for 4 s had its first put off for five minutes, and its later commands for that entity waited behind it. That is fixed for gateways, as above.
And the 90 players, whose rows are valid for longer, left a merged counter that kept `baton send` out.
With gateways numbering from 2, the one that was cut off is obeyed as soon as its link is back. In return, each start of a gateway now leaves a counter that is never merged: after 64 starts in 21 s, each with one command for the same entity, the next gateway and `baton send` were kept out. Before, 70 were obeyed.
