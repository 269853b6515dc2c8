# W40. The witness took a server that was fetching its history for one that had not rejoined

**State:** fixed

**Found by.** A run of the witness that failed.

**How it showed.** Seed 40601 reported promise 33 broken: 8 s after `step 20`, a server with a new disk did not say `ok`. It had rejoined, and lacked about 8,000 blocks,
for which the backfill's pauses alone take 5 s. It was `ok` within 11 s.

**Cause.** The promise and `clock.md` say that the step is enough to rejoin. `ok` also needs the last `keep_ticks`, and the time for those grows with the history.

**Fix.** After the same 8 s every replica of the server must be `voting`, by its `/metrics`. A page that names no replica does not count.
It must then say `ok` within 20 s of the step, which is the bound of every other recovery, and the world stays paused until it does.

**Cost.** A server that has rejoined now has 12 s more for its history. No promise gives that a bound of 8 s.

**Tests.** The self-test's `stay_out_of_one_group_after_a_step`, `answer_nothing_after_a_step` and `fetch_no_history_in_a_pause`. The old check had none.

**Attacked.** A second reader finds it as strict as promise 33, which asks that the server catches up and rejoins, and names no time. Voting is still due after 8 s, and `ok` within the 20 s of promise 30.
