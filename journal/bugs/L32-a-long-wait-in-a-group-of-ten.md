# L32. A lying leader held a group of ten up for 2.3 s

**State:** fixed

**Found by.** The simulator. The review of `b7cb232` listed the failing seed.

**How it showed.** In seed 1000000031835 a town's command waited 2.4 s, where the judge allows 2. A lying leader named a list, sent forgeries of it to three mates, and sent the other six nothing.

**Cause.** A mate that lacks a list waits for as long as an honest leader on a sound link may need to send every mate all that it can name at once. That was a burst of 256 KB and one list, for nine mates.

**Fix.** From f = 3 on the burst is 128 KB, so the wait is 1.7 s. It cannot be cut much further: one longest list for nine mates takes 1.15 s, and an honest mate forwards a burst of 118 KB.
The leader's echo does not help. It could show that no answer is on its way, but a liar would then withhold that too.

**Cost.** In groups of ten or more, a server names at most 128 KB and one list of an agency's commands at one moment, over all the regions that it leads. At 20 ticks a second that is 2.6 MB/s and not 5, if the lists are short.
The wait still grows with the group, by 0.58 s for each f: 2.3 s at f = 4, and 5.8 s at f = 10. That breaks no promise. The 2 s are the simulator's limit for its own groups, and no document promises them.
The liar has the wait once and is replaced, its neighbours go on meanwhile, and [limits.md](../../docs/limits.md) gives the figure. A shorter wait would depose honest leaders with sound links, which is promised not to happen.

**Tests.** `a_leader_that_names_a_list_and_never_sends_it_holds_a_group_of_ten_up_for_under_two_seconds`, and for an honest leader `long_lists_for_several_regions_at_once_do_not_depose_the_leader_of_a_group_of_ten`.
The seed is in `seeds_that_once_failed_pass`.

**Attacked.** By reading only: the burst, the wait for a list and the assumed receipt all come from one function of f, and the smaller burst is still above an honest mate's.
