# O3. `baton clock resume` set the clock back behind acknowledged writes

**State:** fixed

**Found by.** The review of `b7cb232`.

**How it showed.** One group outlived another in an outage, and was still down at the resume. Reads of "now" then missed its writes.

**Cause.** A signer was content if over half of all servers answered, and a whole group can be among the rest.

**Fix.** A schedule that gives up time says so, and every signer first hears a quorum of every group say that it stopped no later. One of each quorum has locked its region's last block.

**Cost.** An interrupted world with a group that has no quorum cannot be resumed. It can catch up, or be branched.

**Tests.** `a_resume_does_not_set_the_clock_back_behind_an_acknowledged_write`.

**Attacked.** It failed while seats changed hands, which is M25. On real processes a changed group that had lost two disks was trusted and then resumed, as the guide says, and so was one with a server down.
