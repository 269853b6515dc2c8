# S800. One server denies an interruption that begins just before a pause

**State:** fixed

**Found by.** The simulator, in seed 3000000700002 at `066d6f8d`.

**How it showed.** The world was to pause at tick 210, and its regions halted at 209. Server 2 alone had seconded the last block.
The council and all other servers called the clock interrupted, and server 2 never did. The simulator's director waits until they agree, and so never resumed.
Nothing was lost, and the client was told of the interruption.

**Cause.** `Clock::review` counts the server's own lock as reached, and no later tick falls due. `Clock::needs` showed a lock with no polka to the council only if the server itself was interrupted.

**Fix.** It does so too if the council's entry is interrupted. The council then counts that tick as reached, as it does any other lock, and all agree.

**Cost.** None.

**Test.** `the_servers_agree_on_the_clock_if_one_alone_has_seconded_the_last_tick_of_a_step` failed without the fix.
