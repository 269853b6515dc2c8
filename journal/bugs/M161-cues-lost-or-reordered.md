# M161. A branch lost cues, and `cp -r` reordered them

**State:** fixed

**Found by.** Trials of the release.

**How it showed.** A row that was cued before the start, and due at 8 s, awaited its cue again in a branch from 4 s. "Open, then close" played the other way round from a copied folder.

**Cause.** A cue was an empty file, whose moment was its time of modification. A branch did not look at those files.

**Fix.** The file holds its moment. An empty one still means its own time, which the next player writes into it. A branch takes the cues that were given before its tick was due, by the recording's schedule.
The player notes its machine's clock error in the journal for that. A tick in the journal was tried on paper: no player need be running when a cue is given, and a tick that is worked out during an
unnoticed outage would put that cue after later ones.

**What is left.** If the machine's clock is wrong and no player has ever run there, a cue is judged by that clock.

**Tests.** `commands/cues.rs`, and one in `injects/cues.rs`. `a_row_stays_on_its_machine_until_its_time_and_its_cue_and_a_branch_plays_it_again` branched one tick before the cued row applied, and demanded that the cue
was lost. It now branches before the cue was given, and also demands that an earlier cue is kept.

**Attacked.** Both orders of two cues survived `cp -r`, and a branch kept a cue from before the start. The copy's test fails on the release for this fault. The changed test is as strict: it still demands that a later cue is not passed on.
