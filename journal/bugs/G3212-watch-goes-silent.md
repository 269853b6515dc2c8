# G3212. A watch goes silent for good when its gateway's key is retired

**State:** fixed

**Found by.** A tester of the clients and connectors.

**How it showed.** After a `rekey`, a watch gave only spaces for 29 s, as in a pause, while the world played 580 ticks. Its last update had nothing stale.

**Cause.** A feed that failed made the watch begin anew, and the error of the roll call was dropped. Each new run broke before it told anything. Any lasting failure of a feed did the same.

**Fix.** A retired key ends the watch as `forbidden`. A watch whose runs have told nothing for three timeouts ends as `unavailable`.

**Cost.** None.

**Tests.** `a_watch_whose_regions_fail_for_good_ends_or_names_them`.
