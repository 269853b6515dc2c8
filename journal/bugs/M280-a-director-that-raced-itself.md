# M280. The simulator's director sent a rival to its own motion

**State:** fixed

**Found by.** A sweep of the simulator. The fault was the simulator's.

**How it showed.** Seed 10503002095, a calm with one liar. The director's client was told that its change was stale, which no calm excuses.

**Cause.** The director drafted again every 600 ms until the world ran. Its resume just missed one entry, and the next was the liar's to propose, so the council took longer than that.
The second draft had the first one's number. The first was carried, so the answer was true.

**Fix.** After a calm the director waits for one outcome before it drafts again. After a storm it still does not.
The judge is unchanged: in a calm any refusal fails the run, and so does a decision that takes over 2 s.

**Tests.** The seed is among those that once failed. Its council still makes that entry at the same time.

**Attacked.** A second reader found the director as strict: it still drafts rivals in every storm, and a refusal after a calm still fails the seed.
