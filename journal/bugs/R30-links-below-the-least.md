# R30. An agency and its server can fill a link that is smaller than a world needs

**State:** fixed in part

**Found by.** The author of the fix of [R9](R9-replica-stays-behind.md), as what that fix left.

**How it showed.** It is what is left of the 25 seeds of [R9](R9-replica-stays-behind.md) and L9. The full link carries 2 to 3.7 MB/s in [each seed that still fails](../bugs.md#seeds-that-still-fail), often for two servers,
where `docs/sizing.md` demands 6.25 for each of the f faults. In the test a server on 20 Mbit/s falls 10 s behind, and on 50 it keeps up.

**Cause.** The bytes to each server were counted by kind. Two kinds of needless copy have been removed ([L30](L30-batches-forwarded-again-and-again.md), [L31](L31-forwards-to-a-mate-that-is-behind.md)). What is left:

- A liar hoards, and its junk takes a third to three quarters of the link. A replica that is behind fetches blocks and asks for no list, so no leader's limit applies, and the blocks hold up to 1.5 MB a second (40136331, 1000000032701, 1000080005007).
- Two servers share 16 Mbit/s, and one that leads cannot send its mates the lists that only it was given (40021530).
- An agency's entities cross in every tick, and their batches take two thirds of the link (1000000007338, 1000080015037). In the first, the leader's mates then each forward it a copy, and it falls behind in another region.
  The town's command waits because that region needs it once the liar has been killed. The seed passes with 6.25 MB/s, and also if no batch is forwarded.
- In 1000081017018 a server on 3.7 MB/s is behind when the liar is killed, so its region has no quorum for 0.3 s. The two other followers then hold a refusal against the honest leader, and it is deposed.
  That refusal is not for lateness or censorship. It is probably the one that follows a block committed after round 0. The seed passes if every link carries 6.25 MB/s, and also with 5, 7 and 8.
- In 1000088004019 a server on 2.3 MB/s falls behind in all four of its regions. Once the liar has been killed they need its vote, and one stands still for over 3 s.
- In 88000290 a server on 2 MB/s is behind in the same way when the liar is killed. It finds the honest leader's next block 224 ms late, and with one server gone its refusal alone ends the round.
  No replica uses up a loan in that run, so the fixes of [L40](L40-mates-kept-waiting-in-turns.md) and L50 are not the cause.
- In 1000408439071 a group with f liars waits for a server on 3.9 MB/s: see [L61](L61-halted-for-a-mate-on-a-small-link.md).
- In 950000412 a leader on 10 MB/s, where 12.5 are needed, takes 156 ms to send its mates a liar's list, and hands over. It passes with `--demanded-links`, but [S1030](S1030-one-long-list-moves-the-lead.md) shows that such a link does not always help.
- In 1020000010950000308 a leader on 2.3 MB/s, where 6.25 are needed, hands over 0.3 s after a liar has begun to hoard. It passes with `--demanded-links`. What delayed its heights was not traced.

**Fix.** None that costs honest agencies little. Cutting the rate of forwarding to two fifths left six seeds failing and not eight, and would let a censoring leader slow an honest agency by as much.
Giving a long batch two or three times as long before it is forwarded left 1000000007338 failing, and gives a censor that time too.
A leader could slow an agency whenever a mate is behind, but any liar can say that it is. An honest agency within its default quotas can itself put 2.7 MB a second in blocks, which such a link cannot carry.

**Cost.** While a replica is behind, its groups bear one fault less.

**Tests.** `an_agency_and_its_server_cannot_fill_a_small_link_that_was_not_declared`, `worlds_outlast_attacks_on_links_that_are_smaller_than_they_need`
and `no_honest_leader_is_deposed_by_attacks_on_links_that_are_smaller_than_they_need` are expected to fail.
`worlds_outlast_the_same_attacks_on_the_least_links_that_they_must_have` shows that the links are the cause. `a_full_link_is_not_widened_if_it_is_as_large_as_its_world_must_have` tests the simulator.

**For a declared link.** A new world's default rates are now cut until f agencies fill at most half of the smallest link on a card (`setup/src/quotas.rs`). Links of the demanded size keep the old defaults, which pass there.
The same sum would cut those of a world of 200 regions on 100 Mbit/s several times over. With fitted quotas `an_agency_and_its_server_cannot_fill_a_sound_link` and `groups_that_come_to_need_a_server_on_a_sound_link_go_on` pass,
and so do ten of the seeds (`worlds_outlast_the_same_attacks_on_small_links_that_their_quotas_fit`). The price is real: the simulator's town is sized for the defaults, and was throttled in 86 to 633 ticks of six of those seeds.
So that test leaves the town's checks out. A stored world, or one with an undeclared link, is as before.
