# O72. The witness took an admission that it had never proposed for enacted

**State:** fixed

**Found by.** The witness, in seed 96024. It is an error of the witness alone.

**How it showed.** It reported promises 31 and 74 broken: a new agency got no answer, and its server said that its key was not in the world. That was true. No server had gone beyond edition 4, which was the round before's.

**Cause.** `_agree` asks for the edition, and then proposes until that has risen. Every server had just been killed, and it took the failure of `baton amend status` for edition 0.

**Fix.** It asks until it is told an edition. The same seed then held on the same programs.

A second reader found that the fix also waited so inside each try for the enactment, whose clock then ran on through the faults. An outage of over 20 s could have drawn a false complaint of promise 30.
It now waits only for the first edition.

**Tests.** `_proposes_after_a_failed_status` in `lab/witness/selftest.py`, which fails on the old code.
