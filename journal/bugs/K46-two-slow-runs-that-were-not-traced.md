# K46. Two slow runs that were not traced (K46 and K50)

**State:** open

**Found by.** The authors of [the mirror](../mirror.md) and of [one copy at a time](../one-copy.md).

**How it showed.** A gateway had not loaded a running world of 8 million entities after 135 s. And a client with a backlog answered nothing for 15 s, at a load average of 150.

**Cause.** Not found. A gateway then gave a fetch up after two minutes, even one that had only waited its turn. [G176](G176-a-checkpoint-too-slow-for-a-client.md) ended that, but neither run was repeated.

**Tests.** None.
