# C42. A dead mate's last clock reading counted for ever, so one wrong clock halted its group

**State:** fixed

**Found by.** A tester of the core, on real processes.

**How it showed.** One server of four was down. Another lost 20 s on both of its clocks, as a virtual machine does when it is paused. The group stayed 20 s behind: commands ended as `unknown`, snapshots failed, and that server's `/healthz` mostly said `ok`.
The same happened if the dead server's clock had been slow, and another's went slow later.

**Cause.** A reading of a mate's clock is carried forward by our own steady clock, and only a later heartbeat replaced it (`group/src/peers.rs`).
So a dead mate's reading went wrong together with our clock, and backed it against the two right ones. It is what was left of [C40](C40-an-unheard-mate-backs-a-wrong-clock.md).

**Fix.** A mate's clock is left out once 2f others have been heard a second and a half later than it. A server that hears fewer than 2f keeps the last readings, and so the time that they gave it.

**Cost.** That of C40, now also when a mate has died since the start: while mates are silent, f+1 clocks that are wrong in the same direction can move a right one.

**Tests.** `a_mate_that_has_died_does_not_back_a_clock_that_goes_wrong_later`, and for the other side `a_server_that_is_cut_off_keeps_the_time_that_its_mates_gave_it`. A planted bug in `lab/planted/clock.toml`.
