# M110. Agencies signed an amendment that gave a retired key a seat

**State:** fixed

**Found by.** Not recorded.

**How it showed.** After server 0 had been replaced, a draft that was written by hand gave it a seat again. `baton amend sign` said only that it "gives server 0 (agency-0) the seats of server 4 (agency-0)", and signed.
An agency that had found the old key would have had two seats in that group, though retired keys are promised to count for nothing.

**Cause.** Only `baton amend draft` refused a retired server, and anyone can write a draft without it. The check of M33 looks only at the servers that an amendment adds.

**Fix.** `draft`, `show` and `sign` refuse an amendment after which a retired server is active again. Every amendment needs an honest signer, so none is enacted.
The clerk's rules still allow it, as they allow a new server with a stranger's key.

**Cost.** None. `draft` never wrote such an amendment.

**Tests.** `no_agency_signs_an_amendment_that_gives_a_retired_key_a_seat`.

**Attacked.** By reading only. The check compares the outcome with the edition that is amended, so no order of clauses hides a return, and `sign` writes nothing before it. `submit` does not check, and need not.
