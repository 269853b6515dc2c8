# L20. Many short lists deposed an honest leader

**State:** fixed

**Found by.** Not recorded.

**How it showed.** At f = 2, two agencies each gave three lists of 12 KB in every tick to a leader alone, whose link carried 2.1 MB/s. The region fell 60 ticks behind, and the leader was replaced.

**Cause.** Only a list of over 16 KB made its agency wait and rest. Shorter ones were named at 5 MB a second, and each had to go to every mate.

**Fix.** What mates have asked for of an agency's is added up, over all the server's regions, and counts as a long list from 16 KB on (`LongLists`).
While the agency rests, its short lists count 15f² times against its rate, so that f agencies' copies take half of a sound link.

**Cost.** An agency that rests gets 330 KB a second of short lists named at f = 1, and 83 KB at f = 2, besides what mates forward. A liar can bring that on an honest agency that has over 16 KB waiting, by asking for it all at a slow height.

**Tests.** `many_short_lists_that_only_an_honest_leader_was_given_do_not_depose_it`.
