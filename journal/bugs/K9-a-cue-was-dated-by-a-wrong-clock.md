# K9. A branch dated a cue by a wrong clock

**State:** fixed

**Found by.** A reader of the journal.

**How it showed.** On a machine whose clock was slow, and where no player had run, a branch kept a cue that was given after its tick.

**Cause.** Only a player measured the clock.

**Fix.** Until a player has run, `--cue` asks the servers for the time once the cue is saved, and notes the error in it. If no server answers, nothing can tell the error.

**Cost.** Such a cue takes a second if the servers are down.

**Tests.** `a_cue_knows_how_wrong_its_clock_was_though_no_player_ever_ran`.
