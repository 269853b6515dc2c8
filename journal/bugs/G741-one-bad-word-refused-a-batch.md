# G741. Over HTTP, one unknown word refused a whole batch

**State:** fixed

**Found by.** A tester of the clients.

**How it showed.** Nine good spawns were refused with one of the kind `truck`.

**Cause.** An error in reading one command's JSON was passed up as the batch's.

**Fix.** It is that command's answer.

**Cost.** None.

**Tests.** `test_each_command_in_bulk_gets_its_own_answer`.
