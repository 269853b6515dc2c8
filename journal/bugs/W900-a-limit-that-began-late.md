# W900. The lab's limit on CPU began late on a busy machine

**State:** fixed

**Found by.** A run of `.ci/run`, which it failed.

**How it showed.** A process that was limited to 0.05 cores used 0.57 for its first quarter of a second.

**Cause.** `CpuLimit::impose` returned once it had spawned its thread. That thread takes real-time priority itself, and until then waits for a core at the test's low priority.
This is inferred: 120 runs on three overloaded cores did not repeat the failure.

**Fix.** `impose` waits until the thread has its priority. Without the right to that priority, a busy machine can still make the limit late.

**Test.** `a_busy_process_keeps_to_its_limit_and_is_left_running`, with its bound unchanged. With the thread's start held up by hand for 600 ms, it measured 0.98 cores without the fix, and passed with it.
