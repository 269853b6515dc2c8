# G20. A command ended as unknown while every region kept up

**State:** fixed

**Found by.** The review of `b7cb232`.

**How it showed.** In the outside check's seed 3001, a command for an entity that had moved was told `NotHere` four times, ended as unknown, and then applied.

**Cause.** A search needs f+1 replicas that agree. Two servers had lately been shunned and a third was down, so only one was heard.

**Fix.** When a command's search ends without agreement, the command goes to a region that one replica has named. The sightings take turns, so that a liar's is not always the one.
A copy that goes astray is harmless, since a command applies only once and only where its entity is.

**Cost.** A liar can cost such a command a copy.

**Tests.** `a_command_finds_an_entity_that_has_moved_while_only_one_replica_is_listened_to`.

**Attacked.** Its test fails without the fix. Reading found nothing more.
