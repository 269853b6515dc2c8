# R9. A replica on a small link stayed behind while an agency attacked

**State:** fixed in part

**Found by.** The simulator. The review of `b7cb232` listed the failing seeds.

**How it showed.** An agency gave long lists to every server but one, whose link carried 20 Mbit/s. After 15 s that one was 10 s behind. With 32 regions it failed on 50 Mbit/s too.

**Cause.** Each list crossed the link five times: the replica asked the proposer, then all mates for the whole block, and then fetched it. Once it was behind, each region's fetch timed out
behind the others' answers, and was repeated. A leader also sent every mate whatever a liar forwarded. And only the quotas of each region bounded the first copy.

**Fix.** [`liveness.md`](../rate-limits.md#one-agency-cannot-fill-a-mates-link) has the rules. A replica waits for long inputs that are on their way, unless f+1 mates are held up.
A fetch is timed by all that the server is fetching. A leader names at most 0.5 MB a second of an agency's lists that a mate asks for and gets too late to vote on, and owes a forwarder no more than an honest one sends.
Twelve of the 25 seeds passed with every variant that was tried, and 17 pass now.
With one copy but no limit the test's replica was 23 ticks behind, and with a limit of 1 MB a second 53, since mates forward what a leader holds back.

**Cost.** A liar that asks for all of an honest agency's lists, and withholds its votes, slows it to that rate, or to what mates forward if that is more: 0.5 MB a second for each leader, where the default quotas allow 1.5, and 0.3 at f = 2.
A leader cannot tell that from an agency that keeps its lists from an honest mate. A lying leader can keep one mate up to 0.8 s behind while the group does not need it, but [not for good](R92-held-back-lists-keep-a-mate-behind.md).
A mate that never answers a fetch of long blocks wastes up to 4 s, once. No format changes. Links below the least size are [R30](R30-links-below-the-least.md).

**Tests.** `a_replica_keeps_up_though_long_lists_fill_its_link`, `a_long_list_that_must_be_asked_for_crosses_the_link_once`, `a_server_that_is_behind_in_many_regions_fetches_each_long_block_once`,
`a_leader_makes_a_mate_ask_for_only_so_much_of_one_agencys_commands`, `an_agency_and_its_server_cannot_fill_the_least_link_that_a_world_must_have`,
and for honest mates `all_that_an_honest_mate_forwards_is_backed_though_its_link_holds_it_up_for_three_seconds`.
Expected to fail, as R30: `an_agency_and_its_server_cannot_fill_a_sound_link`.

**Attacked.** A second reader got an honest agency held back by asking for its lists early ([R51](R51-asking-before-a-list-is-named.md)), and five copies of each list with a false size ([R52](R52-a-leader-understates-its-blocks.md)).
A liar that asks for every list and withholds its votes left the agency 0.5 MB a second for each of three leaders. The cost had said 0.9, but what mates forward is charged too. By reading only: an outline that is passed on makes a replica slower to ask again, but not to ask first,
and a replica that only fetches, or asks after the commit, is outside the leader's limit, which is part of R30.
