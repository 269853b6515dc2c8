# M3733. An agency's claim still voids its own expulsion

**State:** fixed

**Found by.** A tester of the fixes, on real processes.

**How it showed.** The server that made room had no other seats left, so the claim retired it, and the expulsion was void. If that server was being replaced, the proposal vanished from `amend list`.

**Cause.** The fix of [M3114](M3114-a-takeover-voided-a-relocation.md) gave the seats back to that server, whatever had become of it.

**Fix.** The expulsion [passes the seats on](../drafts-as-shown.md) to a colleague of that server, or else to the least loaded one that can sit there.

**Cost.** Its signers were not shown the server that then gains the seats, which is chosen without asking whether it answers. While it does not, `submit` refuses, and the agencies wait or draft again.

**Tests.** `a_claim_that_retires_the_server_that_made_room_does_not_void_the_expulsion`, and the seeded test of [M3732](M3732-an-expulsion-undid-a-replacement.md).
