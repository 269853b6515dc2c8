# M163. A branch gave a retired key its seats back

**State:** fixed

**Found by.** Trials of the release.

**How it showed.** A branch from before a replacement had the old server, whose key may have leaked. `baton check` passed it.

**Cause.** A branch had the members of its tick, so that its id would not depend on what its maker knew.

**Fix.** It has the first edition, from its tick's on, in which no server is known to be retired, by the folder or by the whole recording. So the id now depends on the retirements that are known, and the command says when it does.
Refusing was the other choice, but a world that was killed in the middle of a replacement could then not be branched without a new card.

**Tests.** `replacing_every_server_in_turn_whether_it_is_dead_or_alive`, which used to demand the retired servers. It still demands one id from a folder with the amendments and from one without.

**Attacked.** A branch from before a replacement had only the newcomer. The changed test is stricter: it demanded the fault, and now demands the right servers of two branches.
