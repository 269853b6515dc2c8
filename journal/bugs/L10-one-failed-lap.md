# L10. A proven liar led for ten seconds after one failed lap

**State:** fixed

**Found by.** The review of `b7cb232`.

**How it showed.** A lap of the seats failed while servers were paused, and a proven liar's block ended the height. It then led for ten seconds, though three clean seats were up.

**Cause.** One such height marked every seat as failed.

**Fix.** That takes two such heights within 20 s (`LeaderWatch::on_commit`).

**Cost.** A group in which only proven liars can lead goes through one more lap before it lets them.

**Tests.** `a_proven_liar_does_not_go_on_leading_after_one_failed_lap_while_three_clean_seats_are_up`.

Two tests of the old rule now play two laps. [A second reader](../changed-tests-leaders.md) has their old names, and found them as strict.
