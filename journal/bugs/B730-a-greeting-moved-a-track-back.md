# B730. A TAK event that was heard again moved its entity back

**State:** fixed

**Found by.** A tester of the clients and connectors.

**How it showed.** After a restart of the bridge, a plane at 80 m/s was 833 m behind its path.

**Cause.** Every event was taken as from the moment that it came.

**Fix.** One that was sent before the link was made is carried on by its age.

**Not chosen.** Doing so for every event. A sender whose clock is 10 s slow would always be 10 s ahead.

**Cost.** For a link's first seconds, a sender with a slow clock is put ahead. An event that is over 15 s old still stands where it was sent from.

**Tests.** `test_a_greeting_waits_for_the_servers_time_and_is_carried_on_to_it`.
