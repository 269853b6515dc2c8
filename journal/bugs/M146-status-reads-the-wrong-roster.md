# M146. `baton status` read a group by a roster that did not sit yet

**State:** fixed

**Found by.** A tester of the operator's tools, on real processes.

**How it showed.** While a newcomer was awaited, `baton status` named it as the leader, though it had never run. With one mate down it said `NO QUORUM` of a region that committed.
When the region was stalled for want of the leaver, it did not name the leaver. A gateway's status and the alarms of `baton up` share the code.

**Cause.** The client read each group by the newest edition, but a region votes by the one that it has adopted.

**Fix.** A group is read by its former roster while more than f of the newest say that they have yet to adopt, and at most f that they have (`GroupReport::new`). Only then is a retired leaver asked, counted and named.
A leaver has no say in which roster sits, so once the group is whole its key and f liars cannot bring the old one back. The figures are taken from one roster, so that an agency's leaver and newcomer are not two voices.
Exit code 0 still needs every member of the newest roster, and now a sitting leaver too.

**Cost.** While a retired server still votes, a survey takes a second round of questions. In the JSON of `baton status` each region also has `voting` and `leavers`.

**Tests.** `a_leaver_votes_and_leads_until_its_region_has_adopted_the_amendment`, `a_leavers_key_and_a_liar_do_not_bring_back_a_roster_that_is_over`, `up_starts_a_leaver_that_its_group_needs_and_status_counts_its_vote`.

**Attacked.** `baton status` was run about 3,000 times during 33 replacements, with the leaver, the newcomer or a mate dead or cut off. After each of its 151 exits with 0 a member was killed, and both regions still committed.
