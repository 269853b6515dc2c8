# G15. `SendMany` applies batches after the one that failed the call

**State:** fixed

**Found by.** The review of `b7cb232`.

**How it showed.** A batch of 10,001 commands ended the call with an error. A later batch got no answer, and yet retired a truck.

**Cause.** The gateway read and sent up to 16 batches ahead of its answers, and an error ended only the answers.

**Fix.** Batches are read one after another, and nothing is read after the first that fails. Those before it are still answered first.

**Cost.** None.

**Tests.** `test_no_batch_takes_effect_after_one_that_ended_its_stream`.

**Attacked.** Read for a way to take a batch after an error, or for a stream to wait on its own memory. None was found.
