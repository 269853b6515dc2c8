# C804. After the procedure for lost disks, status keeps exiting with 3

**State:** open

**Found by.** A tester of lost disks, on real processes.

**How it showed.** It did so even after every server was restarted. It came with the fix of M831.

**Cause.** A trusted server votes again where the group halted, and that evidence makes it a seated liar.

**To try.** None was tried. The manual now says to replace that server.

**Tests.** None yet.
