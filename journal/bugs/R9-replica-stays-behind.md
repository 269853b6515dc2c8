# R9. A replica on a small link stays behind while an agency attacks

**State:** open

**How it showed.** In ten seeds, such as 40022809 and 10001102352, a liar hoards or bloats, and a replica falls behind until the attack ends. All pass with no link under 100 Mbit/s.
In the test, an agency gives long lists to every server but one, whose link carries 20 Mbit/s. After 15 s that one is 10 s behind.

**Cause.** What an agency may put in blocks is limited for each region and for each leader. A server must fetch the sum over all its regions, which can be more than its link carries.
The other three go on without it, so nothing slows the attacker. A region that needs its vote waits.

**Fix.** None yet. See [L9](L9-full-link-deposes.md). `baton-lab simulate` now exits with 1 for a seed that recovers only on a wider link, and never widens one of the size that `docs/sizing.md` demands.

**Cost.** While it is behind, its groups bear one fault less.

**Tests.** `a_replica_keeps_up_though_long_lists_fill_its_link`.

It is expected to fail. `a_full_link_is_not_widened_if_it_is_as_large_as_its_world_must_have` tests the simulator.
