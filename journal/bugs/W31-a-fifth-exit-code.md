# W31. An unknown outcome looked like a crash to existing scripts

**State:** fixed

**Found by.** The witness, as it was written for `b7cb232`.

**How it showed.** The witness as it was written for `b7cb232` reported promise 32 broken with seed 7705, because three commands had exited with 4. Each had truly said that its outcome was unknown.

**Cause.** The fix of [O8](O8-send-unknown.md) added a fifth exit code. `baton` had only ever used 0 to 3, so a script may take any other for a crash.

**Fix.** An unknown outcome exits with 3. Only `baton status` used that, and it changes nothing, so it has no outcome that could be unknown. The code is still apart from success, refusal and failure.

**Cost.** None.

**Tests.** The tests of O8 and [T16](T16-unknown-exit-codes.md) now demand 3, and the witness again takes any code above 3 for a crash.

**Attacked.** A second reader found the changed tests [as strict](../changed-tests-exit-codes.md), and no command that uses 3 for both meanings.
