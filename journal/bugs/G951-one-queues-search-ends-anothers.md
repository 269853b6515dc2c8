# G951. Two queues for one entity keep each other from finding it

**State:** fixed

**Found by.** The simulator, in seeds 20003000000000033 and 20002000930000820.

**How it showed.** After an outage, a client had commands of two agencies for one entity, and each queue expected it in another region. It was parked in a third. The commands went to the wrong regions once a second, for as long as the run lasted.

**Cause.** A search's result went to every queue of the entity. The first near search found nothing, so both queues began to search everywhere. They took the second near search's nothing for the end of that, and ignored the true result.

**Fix.** A result says which regions were searched, and a queue takes only the one that it asked for.

**Cost.** None.

**Tests.** `another_queues_search_does_not_end_this_ones`, which was seen to fail without the fix. Both seeds were traced to this, but other changes had steered the first away before the fix. It was not run on real processes.
