# A second reader on six more changed tests

Somebody who wrote none of these changes has read each against `3c8ded8`.

| what changed | verdict |
| --- | --- |
| The outsider's `faults/drill.rs` takes the lying leader from the drill's report ([W4](bugs/W4-outsider-guessed-the-liar.md)) | **Stricter.** The faults, their times and their order are the same. A report that does not name exactly one server is an error. The other reader of that name is the excuse for floods, and no leader is told to flood. |
| `injects.rs`: `leave_first_row_open` ([A21](bugs/A21-an-id-that-two-entities-have.md)) | **As strict.** It writes the same journal as the lines that it replaced. The rest is two new tests. |
| `test_python.py` ([G37](bugs/G37-a-branchs-cursor-on-the-parent.md)) | **One line had become weaker, and is tightened.** `test_a_watch_that_resumes_on_a_branch_keeps_nothing_of_its_parents` gave the branch a plain tick, which every gateway now answers with `reset`. It also gives the parent's real cursor now. The other changes only add. |
| `recovery.rs` ([S20](bugs/S20-no-mate-writes-the-newest-checkpoint.md), [S22](bugs/S22-too-short-a-run-to-trim.md), [S31](bugs/S31-a-crash-loop-beside-a-halted-region.md)) | **As strict.** Two expected failures lost only their marks, and keep their limits, times and loads. `run_halted` is the old code, moved. |
| `kept_schedules.rs` ([M26](bugs/M26-receipts-kept.md), [M27](bugs/M27-lone-holder.md)) | **As strict.** The test of M26 lost only its mark, and `with_receipts` was moved. That of M27 lost a line, and alone would pass if nobody took the pause. Its counterpart in `pledges.rs` asserts a lone holder and demands that all hold its pause, which is more than the old test did. |
| An unknown outcome exits with 3 and not 4 ([W31](bugs/W31-a-fifth-exit-code.md)) | **As strict, and the witness is stricter.** Each test demands one exact code and the same words. Only `send`, `clock`, `inject` and `amend submit` can give this outcome, so a test that demands 3 of `status` cannot pass by it. The witness takes 4 for a crash again. |
