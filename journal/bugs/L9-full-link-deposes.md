# L9. An attack that filled a small link deposed an honest leader

**State:** fixed in part

**Found by.** The review of `b7cb232`.

**How it showed.** In 14 of 359,000 seeds, such as 40012829 and 40122371. In the test, an agency gave long lists to every server but one. That one had to ask for them all, and lost the regions that it led.

**Cause.** That of [R9](R9-replica-stays-behind.md): every list crossed its link several times, and nothing limited the lists over all regions.
What its mates forwarded to it then waited on that link for longer than they allow.

**Fix.** That of R9. Of the six seeds that were left, 40021530 still fails, on a link of 16 Mbit/s. That is [R30](R30-links-below-the-least.md).

**Cost.** See R9.

**Tests.** `long_lists_that_fill_a_sound_link_depose_no_honest_leader`, `an_agency_and_its_server_cannot_fill_the_least_link_that_a_world_must_have`.
Expected to fail, as R30: `no_honest_leader_is_deposed_by_attacks_on_links_that_are_smaller_than_they_need`.

**Attacked.** With R9. No attack on the deposing of leaders was tried apart from that.
