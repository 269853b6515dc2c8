# C40. One wrong clock halted a group whose other mate had been down since it started

**State:** fixed

**Found by.** A tester of the core, on real processes.

**How it showed.** One server of four was down, and another started with its clock an hour slow or fast, as may happen after a power cut. Every region stood still for as long as the first was away.
With the slow clock that server's `/healthz` said `ok`, and that the world was not started. If the mate died after the start, nothing went wrong.

**Cause.** A mate that had not been heard counted as a second copy of the server's own clock. So two right clocks could not overrule the wrong one.

**Fix.** Only the clocks that have been heard count, with the server's own. Once there are 2f+1, the f slowest and the f fastest are left out, and its time is kept between the rest (`group/src/peers.rs`).
So f wrong clocks or liars still move no right one.
A server with several groups tells an outage, and answers clients and `/healthz`, by one that it has heard that well. It used to go by its first, which a second tester used to halt a sound group beside a dead one.

**Cost.** While mates are unheard, f+1 clocks that are wrong or lie in the same direction can move a right one, where it took 2f+1. That is what [the promises](../../docs/promises.md) have always allowed.
It cannot be helped, since a server cannot tell those from f+1 right clocks beside its own wrong one.

**Tests.** `a_wrong_clock_is_overruled_though_f_mates_have_been_down_since_the_start`, and for the other side `f_wrong_clocks_move_nothing_however_few_mates_have_been_heard`.
`a_server_whose_clock_is_slow_does_not_say_that_the_world_has_not_started`, `a_server_with_a_fast_clock_goes_by_the_one_of_its_groups_that_it_hears`.

**Attacked.** On real processes the first case now commits, with the clock slow or fast, and `/healthz` says only `ok`. But a server that sat in two groups went by the time of the first.
With two of that group down and its own clock an hour fast, it took the world for interrupted, and so halted the second group, in which it heard two right clocks. That is fixed, as above.
A third tester ran that again with the clock fast and slow, and also had it jump by an hour after the first group's mates had died. The second group went on committing each time.
