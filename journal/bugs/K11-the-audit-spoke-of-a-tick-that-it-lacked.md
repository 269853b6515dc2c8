# K11. The audit spoke of a tick that it had not seen

**State:** fixed

**Found by.** A reader of the journal.

**How it showed.** Of an acknowledgement beyond the recording's end, for a command that had its final answer before, it said that the command "is not in that tick".

**Cause.** One message served both cases. The verdict was right: either the command is lost, or it applied after its final answer.

**Fix.** The message says what is known.

**Tests.** `an_acknowledgement_with_no_effect_is_lost_unless_the_recording_ends_before_it`.
