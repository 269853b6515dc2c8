# G14. The chain of custody called a sound recording broken

**State:** fixed

**Found by.** The review of `b7cb232`.

**How it showed.** A recorder was stopped with an arrival recorded and its release not yet. `baton custody` printed BROKEN, though the audit passed.

**Cause.** Every link was demanded, also past the tick at which another region's blocks end.

**Fix.** A link that is missing after the last tick that every region has ends the chain there, and the output names that tick. Before it, it is still an error.

**Cost.** None.

**Tests.** `a_sound_recording_whose_regions_end_at_different_ticks_has_no_broken_custody`.

**Attacked.** By reading only: the chain is cut short only past the tick that the output names.
