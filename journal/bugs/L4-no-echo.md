# L4. A leader that echoed no probe held every command back for 0.8 s

**State:** fixed

**Found by.** The review of `b7cb232`.

**How it showed.** The leader ignored an agency's client and every probe, and took what mates forwarded 0.7 s late.
For 30 s no command was answered in under 16 ticks, and it kept the lead.

**Cause.** A leader that does not echo is taken to have an input 0.8 s after a quorum's echoes. That was granted anew for every input.

**Fix.** A block that is excused only for want of an echo is charged to [the loan](L3-excuses-add-up.md), for the length of its ticks.
The first 0.8 s stay, since an honest leader's echo can wait that long behind long lists.

**Cost.** None.

**Tests.** `a_leader_that_echoes_no_probe_cannot_hold_every_command_back_for_long`, `an_honest_leader_is_no_censor_while_long_lists_are_forwarded_to_it_over_a_sound_link`.
