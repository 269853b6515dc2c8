# Restoring the fault tests that format 9 loosened

**The problem.** Second readers had marked tests of [leaders](changed-tests-accounts.md), [commands](changed-tests-copies.md), [the simulator](simulator-council.md) and [the witness](outside-runs.md) as weaker, and they were left so.
A model that wrote none of those changes took each old test from `89dbdb8d`, and ran it against format 10. Every looser test that bounds today's behaviour stays.

| item | the old demand | verdict |
| --- | --- | --- |
| [K85](bugs/K85-a-bad-leader-lasts-longer.md) | A leader whose clock is slightly slow keeps the lead. | **Restored, and it passes.** |
| | A late leader goes after three blocks, one that leaves out ticks after one, and a censor after two ticks. One that needed a later round, or holds back its list, is refused at once. | **Restored, and all five fail.** They were not wrong. |
| | A restarted replica that is elected leads at once. | **Restored, and it fails.** |
| | The lag is at most 542 ms wherever the mates are. | **Restored, and it fails,** as [L531](bugs/L531-a-handover-to-the-mate-that-has-the-commands.md). |
| | In a simulated siege, no honest leader loses its seat. | **Not restored.** It may hand over, and nothing bounds the lag. |
| [K86](bugs/K86-the-witness-passed-a-halt.md) | One old disk in a power cut needs no operator. | **Restored.** The witness complains, and vouches only so that the run can go on. |
| [K87](bugs/K87-commands-after-a-gap-or-a-start.md) | A chase never pauses for half a list's life. | **Restored, and it passes.** |
| | Commands that no deleted block took get their true answers. A first command takes three ticks beside a silent server. | **Restored, and both fail.** |
| | A rejection that is held back gets its last word though the halt never ends. | Not restored: it no longer applies. No region has answered now, so the session has nothing to hold back. The replacement demands one true last word too. |
| [K88](bugs/K88-the-simulator-demands-less.md) | A backlog has 15 s. | The old check was wrong: 455 commands at two in a tick need 23 s at ten ticks a second. Only ticks that were seen to be full earn time. |
| | A fork excuses no rejected report. | The old check was wrong, since colluders can certify any reply. **The excuse is still too wide,** since it covers every region. |
| | f faults beside a leaver, while the council moves. | **Not restored.** |
| | The council's wait for a dead newcomer, and the roamer's timeouts in a storm. | Neither was ever bounded in the simulator. `a_newcomer_that_never_comes_does_not_keep_the_council_in_its_old_seats` now bounds the first. |
| [K94](bugs/K94-expected-failures-went-with-no-fix.md) | Retired keys mislead no reader (M36). | **Restored, and it fails.** |
| | Seed 1000076008038 passes on its drawn links. | **Restored, and it fails,** as R30. |
| | The simulator and a drill catch "a block is judged by when it was announced". | **Not restored.** With the bug, the drill's liar is still replaced, and every command is answered within a tick. The simulator was not tried. A script is named for it. |
