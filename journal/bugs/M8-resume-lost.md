# M8. A resume that was confirmed was lost in a power cut

**State:** fixed

**Found by.** The review of `b7cb232`.

**How it showed.** Two agencies confirmed a resume, the power failed, and one of them stayed away. The other went on alone, and the rest stayed paused.

**Cause.** A client was told at f+1 holders, but a server took a late schedule only from f+1 of its own contacts.

**Fix.** A holder logs the receipts with the schedule, and they convince any server however late (see M4). One of f+1 holders is honest.

**Cost.** That of M4.

**Tests.** `a_resume_that_two_agencies_have_confirmed_survives_a_power_cut`.

**Attacked.** A second reader followed each way in which a holder can lack its receipts. The change was lost only if a receipt's signer was retired first, which was M27. Since M26 it is the pledges that are logged and convince.
