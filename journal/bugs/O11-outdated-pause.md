# O11. A client refused a command as paused on answers that told of a resume

**State:** fixed

**Found by.** A second reader, attacking the fixes of [M14](M14-new-signer.md), [O6](O6-ended-pause.md) and [R8](R8-not-started.md).

**How it showed.** A client that lacked a resume asked every server whether the clock stood. Each answer had the digest of a schedule that was new to it, and it still said `paused`.
Servers send a schedule before its digest, so this takes one that the client could not yet check, as in [M14](M14-new-signer.md), or a frame that was lost.

**Cause.** The answer made the server's word fresh, and the word that was used was its earlier one.

**Fix.** A server whose digest differs from what the client holds of it confirms nothing, until its new state has been taken in.

**Cost.** None.

**Tests.** `servers_that_tell_of_a_schedule_which_the_client_lacks_do_not_confirm_a_pause`.

**Attacked.** By reading: a liar can take away only its own word in this way. The same count took in a newcomer that had no seat yet: [M50](M50-learner-confirms-a-standstill.md).
