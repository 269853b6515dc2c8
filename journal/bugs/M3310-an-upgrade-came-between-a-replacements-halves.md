# M3310. An upgrade came between the two halves of a replacement

**State:** fixed

**Found by.** The check of the worlds that format 11 stored. It was never released.

**How it showed.** A world had been killed after a replacement was enacted, and before its new server started. Once that server had joined, `baton amend status` gave epoch 3, where the release that stored it gives 2.

**Cause.** The control plane enacted its upgrade at once, so the server's claim came an epoch later. Earlier upgrades never met this, since promised seats are new in format 11.

**Fix.** While seats are promised, a seat of the control plane waits five minutes before it proposes the upgrade, but votes for it at any time. The wait has an end, or an agency could keep the old rules by keeping its server back.

**Cost.** Such a world plays by format 11's rules for up to five minutes longer. A server that starts after that still joins in the later epoch.

**Tests.** `an_upgrade_waits_for_a_successor_but_not_for_ever_and_any_seat_may_vote_for_it`.
