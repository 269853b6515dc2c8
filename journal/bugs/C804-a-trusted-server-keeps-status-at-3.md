# C804. After the procedure for lost disks, status keeps exiting with 3

**State:** fixed, by withdrawing the first fix of M831

**Found by.** A tester of lost disks, on real processes.

**How it showed.** It did so even after every server was restarted. It came with the fix of M831.

**Cause.** A trusted server votes again where the group halted, and that evidence makes it a seated liar.

**Tests.** The witness again demands exit code 0 after that procedure.
