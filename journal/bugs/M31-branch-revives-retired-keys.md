# M31. A branch made retired servers members again

**State:** fixed

**Found by.** The review of `b7cb232`, as a suspicion. Who then showed it is not recorded.

**How it showed.** A branch's world file listed a replaced server like one that has yet to get a seat. So its leaked key could connect, and was asked about the clock.

**Cause.** Only amendments could retire a server, and a branch begins with none.

**Fix.** A branch's `parent` lists the servers that were retired, and its first edition takes them over. They stay in the list of servers, because ids and key files go by the place in it.
So a new card for `--card` must still count them.

**Cost.** A branch's world file and id change.

**Tests.** `replacing_every_server_in_turn_whether_it_is_dead_or_alive`.

**Attacked.** A branch of a tick before a replacement has that tick's members, the replaced server among them, whether or not its key has leaked since. That is as documented.
