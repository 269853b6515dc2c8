# G710. An admitted agency that brought a server could not command until that had started

**State:** fixed

**Found by.** A tester of agencies that change.

**How it showed.** At step 3 of the guide the agency could read, but each `baton send` waited 10 s and exited with 3. Its servers start at step 4.

**Cause.** One amendment admitted the agency and seated its server. A region adopts an amendment only when its newcomers are ready, and until then drops the lists of an agency that it does not know.

**Fix.** `admit` drafts two amendments, which are signed together. The first admits the agency, and the second adds and seats its servers.

**What is left.** An admission still waits behind an *earlier* amendment's newcomer, as a new key does. That is [M501](M501-a-new-key-waits-for-a-newcomer.md).

**Cost.** One more amendment for such an admission.

**Tests.** `test_an_admitted_agency_commands_before_its_server_has_started`. Two older tests count one more edition.
