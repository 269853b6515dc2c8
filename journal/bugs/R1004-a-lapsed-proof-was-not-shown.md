# R1004. The audit's text left out a proof that had lapsed

**State:** fixed

**Found by.** A tester of the operator's tools.

**How it showed.** A proof of a fork in a roster that had since been changed was counted only with `--json`.

**Fix.** The text has a line for it, which says why it is not weighed.

**Tests.** None of the text. The count has one in `retired_keys.rs`.
