# G5. The chain of custody believed a doctored recording

**State:** fixed

**Found by.** The review of `b7cb232`.

**How it showed.** With an arrival's block left out or emptied, `baton custody` named the wrong owner, or showed a retired entity as live. It took no key.
So did a recording in which the next owner's part began after the entity had been retired there.

**Cause.** Only the blocks that named the entity were checked, and nothing showed that its first owner still had it when every region's part had begun.

**Fix.** Every block is verified, and must follow the one before, or the checkpoint. An entity that is nobody's at the first tick that every region has is not in the recording.
The output says up to which tick every region is recorded.

**Cost.** Custody pays for every certificate in the recording.

**Tests.** `whoever_hands_over_a_recording_cannot_hide_a_handoff_or_a_retirement_from_a_custody`, `a_recording_that_begins_late_in_the_next_owner_does_not_leave_the_entity_with_the_last`.

**Attacked.** By reading, the decoys of [M41](M41-decoy-in-a-recording.md) fail here, since every state and block is verified and must follow the one before.
