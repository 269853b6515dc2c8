# C42. A dead mate's last clock reading counted for ever, so one wrong clock halted its group

**State:** fixed

**Found by.** A tester of the core, on real processes.

**How it showed.** One server of four was down. Another lost 20 s on both of its clocks, as a virtual machine does when it is paused. The group stayed 20 s behind: commands ended as `unknown`, snapshots failed, and that server's `/healthz` mostly said `ok`.
The same happened if the dead server's clock had been slow, and another's went slow later.

**Cause.** A reading of a mate's clock is carried forward by our own steady clock, and only a later heartbeat replaced it (`group/src/peers.rs`).
So a dead mate's reading went wrong together with our clock, and backed it against the two right ones. It is what was left of [C40](C40-an-unheard-mate-backs-a-wrong-clock.md).

**Fix.** A mate's clock is left out once 2f others have been heard a second and a half later than it. A server that hears fewer than 2f keeps the last readings, and so the time that they gave it.
A server with several groups goes by the first that it has heard about as lately as any.

**Cost.** That of C40, now also when a mate has died since the start: while mates are silent, f+1 clocks that are wrong in the same direction can move a right one.

**Tests.** `a_mate_that_has_died_does_not_back_a_clock_that_goes_wrong_later`, and for the other side `a_server_that_is_cut_off_keeps_the_time_that_its_mates_gave_it`. `a_server_goes_by_a_group_that_it_still_hears`. Two planted bugs in `lab/planted/clock.toml`.

**Attacked.** Both first cases now commit within 0.1 s. But a server with two groups still went by the first, though that had died, and with its clocks 100 s fast it halted the sound one. That is fixed, as above, and the case passes.
The cost is real: with one server dead and two clocks 10 s fast, the group ticks 10 s early, where it used to stay on time.
A second tester had the first group dead, and the server's clocks fast, slow or frozen. The sound group committed, paused and resumed each time.
