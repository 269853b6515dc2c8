# L51. A silent leader was never replaced while its mates paused again and again

**State:** fixed

**Found by.** The outsider, in seeds 16104 and 16105 on an overloaded machine, and a second reader of their records.

**How it showed.** A region stood still under a liar for 33 s, until the lie ended, while another on the same servers went on.
Staged, with each server stopped for 0.45 to 0.8 s at least once a second, a silent leader kept its region still for all 30 s, in 5 runs of 5. That breaks promises 29 and 63.

**Cause.** A server that has been held up for over 0.3 s starts its wait for the leader afresh, since the block may be lying unread. Under load that wait is seconds long, so it never ended if pauses came more often.

**Fix.** Only the first five pauses in a round start the wait afresh (`group/src/consensus/pauses.rs`). One long pause, or one long sync, counts once, so nobody is blamed for those.
Giving up on a round is always safe, and the waits of later rounds grow.

**Cost.** An honest leader whose block does not come within five of its mates' pauses and a whole wait is now replaced.

**Tests.** `a_silent_leader_is_given_up_on_though_our_server_pauses_again_and_again`, and for the other side `a_leader_is_not_blamed_for_our_own_pause`. A planted bug in `lab/planted/leaders.toml`.
In the staged case the stall is now 4 to 8 s, in three runs.
