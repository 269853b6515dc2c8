# G36. One caller can hold up every other's batches

**State:** open

**How it showed.** With the command token, twenty connections each announced a batch of 32 MiB and sent none of it. Another caller's empty batch got no answer.

**Cause.** A batch takes its share of the memory for batches ([G10](G10-memory-of-a-request.md)) before its body comes, which may take two minutes, and keeps it until its answers are read.
Others wait in order. A `SendMany` whose answers are never read keeps its shares while its connection lasts.

**Fix.** None has been tried. Shares could be taken as the bytes come, and answers that nobody reads could be dropped. Nothing is lost, `/v1/command` and `Send` still work,
and the same token could retire all of the agency's entities.

**Cost.** None.

**Tests.** Expected to fail: `test_batches_that_never_come_do_not_hold_up_another_callers`.
