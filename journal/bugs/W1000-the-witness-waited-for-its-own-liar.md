# W1000. The witness waited in vain for exit code 0 after its own liar was convicted

**State:** fixed

**Found by.** The witness, in seeds 94003, 94009, 94010, 94012 and 94020 on `2c51e85b`. Seed 94010 shows it on `68561e21` too.

**How it showed.** "No healthy world 60 s after the faults ended", after a lie of `seize` or `erase`. Commands went on applying. The run ended there, so its later rounds were not played.

**Cause.** An error of the witness. Since [M831](M831-status-passes-a-proven-liar.md), `baton status` exits with 3 while a proven liar has a seat, as promise 39 needs. The witness turns its liar honest, leaves it its seat, and waited for 0.
In each of the five records, the last status has `ok` and `is_whole`, and every `/healthz` says `ok`. Its `seated_liars` names just the server that had lied.
CI did not show it, since the witness's self-test plays no liar.

**Fix.** A world is also healthy with exit code 3, if the status has `ok`, `is_whole`, a seated liar and no recorder at risk (`says_whole`). The same holds in `stop_f_once_it_is_safe`. No fault, wait, limit or seed changed.
So that this excuses nothing else, the record is checked for three more things:

- Whoever is in `seated_liars` must have been made to lie before (38). A trusted disk was not, so [C804](C804-a-trusted-server-keeps-status-at-3.md) would still show.
- A status that names one must not exit with 0 (39).
- A status that is whole but for a liar must not be given while a server is away (39). That check looked only for exit code 0, so it could not have failed after a conviction.

**Not chosen.** Replacing each convict, as an operator would, adds an amendment to the round. That changes what the seeds play, and uses up the servers that can lie.

**Cost.** None.

**Tests.** Three new doctorings of the self-test: `call_an_honest_server_a_liar`, `call_a_world_safe_with_a_seated_liar` and `call_a_world_whole_but_for_a_liar_without_a_server`.
The wait has no test of its own. With the fix, the five seeds hold on the same program. Four of them had a seated liar again, and 94003 had none.

**A second reader** found the wait as strict as before. It accepts the code 3 for one reason only, which the status must now give, and the record is checked for more than it was.
