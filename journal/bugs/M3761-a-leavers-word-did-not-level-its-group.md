# M3761. A group was not levelled while one of its witnesses was being replaced

**State:** fixed

**Found by.** A tester of the fixes. Nobody lied.

**How it showed.** Servers 4, 5 and 6 played through a pause and a resume while they were cut off, and while 4 was being replaced. Then 6 crashed, the link healed, and the others started. The group stood at tick 1140, with the world at 737.

**Cause.** The fix of [M3051](M3051-one-servers-word-raced-the-clock.md) counted only the words of the newest rosters. A tick's voters are of the roster that certified it, and servers that come later have overrun nothing.

**Fix.** The words of f+1 servers of a former roster count too, but only for a tick that this roster has certified, which a seat refuses once it knows the roster to be closed. The first draft counted every open roster for any tick. But only neighbours are shown a closing, so a retired key and one liar could have raced the clock at a distant seat for good. Now they can at most bring forward the last true tick of their own roster, in the moments until it is due.
The tester also feared that the change could become whole before the council had heard. It cannot: no precommit is cast for a tick that is not due, so a group that is beyond its schedule makes no block until the leap.

**Cost.** None. Nothing that is stored or sent has changed.

**Tests.** `a_group_is_levelled_on_the_word_of_a_server_that_is_being_replaced`, `a_group_is_levelled_though_the_council_hears_it_long_after_the_successor_has_started` and `the_word_of_a_closed_roster_does_not_make_the_clock_leap`.
