# M14. A client shunned every honest server once a newly seated agency had signed a schedule

**State:** fixed

**Found by.** The review of `b7cb232`.

**How it showed.** A client that lacked an amendment got the schedule first, found a signer without a seat, and shunned the server. So it dropped the amendment that followed.

**Cause.** A schedule was judged by the editions that the client had, though the server had said that it knew a later one.

**Fix.** Such a server is not shunned for that. Its schedule is not believed either, and is asked for again after each amendment.

**Cost.** None.

**Tests.** `a_schedule_that_a_newly_seated_agency_has_signed_keeps_nobody_from_learning_of_its_seat`.

**Attacked.** A liar that says it is ahead gains only that it is not shunned. But the schedule that was not believed left the server's old word standing: [O11](O11-outdated-pause.md).
