# M111. A submission waited out its timeout twice for a silent server

**State:** fixed

**Found by.** The witness.

**How it showed.** In the witness's seed 50717, `baton amend submit --no-wait` took 20 s while one server kept its links up and said nothing. The amendment was enacted only after the first 10 s.

**Cause.** The command asks every server how it is, before it submits and again for what it prints. Each time it waited for all of them.

**Fix.** It submits after 2 s if at most f servers are silent and the others' reports show that the groups can make the change. Otherwise it asks again with more patience, and at last with the whole timeout.
So it refuses nothing on a short survey. With `--no-wait`, the progress that it prints is that of a survey of 2 s.

**Cost.** A submission that is refused because servers are silent takes up to twice as long. With `--no-wait`, a server that takes over 2 s is listed as not answering, and the groups are then not called whole.

**Tests.** `a_submission_does_not_wait_out_its_timeout_for_a_server_that_it_can_do_without`. Seed 50717 passes with the usual timeout.

**Attacked.** By reading only. A missing report can only make `check_quorums` refuse, and `bill` runs it again, so a short survey allows nothing that a full one would not. If it misses a newer amendment, the clerk enacts nothing for the older edition.
