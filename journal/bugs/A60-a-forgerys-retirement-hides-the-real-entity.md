# A60. Once a forgery was retired, the real entity was said to be retired

**State:** fixed

**Found by.** Not recorded.

**How it showed.** An agency retired a forgery by name, as [A21](A21-an-id-that-two-entities-have.md) advises. For the next ten minutes every search said that the id was retired, though the real truck stood in the next region.
So did `baton where` and the gateway, and a client that had to search sent the truck's commands to the tombstone, where they were rejected for good.

**Cause.** Among the sightings that count, a retirement always won, as the last stage of a life (`client/src/locate.rs`).

**Fix.** A retirement gives way to an entity that f+1 replicas have seen live in another region just as lately. In an honest world that is a replica which is at most ten ticks behind, and the next search puts it right.
A search for commands passes on a retirement only when it is over, so that the other regions have had their say.
A command that goes to the forgery's region without a search, or whose search does not reach as far as the real entity, is still told `Retired`. That is what is left of A21.

**Cost.** If a server is silent, a command that has to search for a retired entity is rejected a quarter of a second later.

**Tests.** `an_entity_is_not_taken_for_retired_because_a_forgery_of_it_was`.

**Attacked.** One liar could undo it by the ticks that it gave: [A64](A64-a-liars-ticks-hide-the-real-entity.md). It cannot add a rival, which takes an honest witness.
