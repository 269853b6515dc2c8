# L9. An attack that fills a small link deposes an honest leader

**State:** open

**How it showed.** In 14 of 359,000 seeds, such as 40012829, 40021530 and 40122371. In most a link carries 2 to 3.5 MB/s, which `docs/liveness.md` calls sound.
In the test, an agency gives long lists to every server but one. That one must ask for them all, and loses the regions that it leads.

**Cause.** Each leader limits what it names of an agency's, but nothing limits what all of them together make one server fetch.
Its probes and inputs then wait on its link for longer than its mates allow. In 40105748, 10001011770 and 10001028283 the cause is not known.

**Fix.** None yet. A limit for each agency over all of a server's regions would mend [R9](R9-replica-stays-behind.md) too.
Calling only 50 Mbit/s sound would not be enough: with lists for eight regions, the test's server lost its regions on such a link as well. The test's link is one queue, and does not pack frames.

**Cost.** It costs a change of leader, and cannot stop a group.

**Tests.** `long_lists_that_fill_a_sound_link_depose_no_honest_leader`.

It is expected to fail.
