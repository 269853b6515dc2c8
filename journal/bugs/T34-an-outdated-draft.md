# T34. A draft whose number had been taken was said to be ready to submit

**State:** fixed

**Found by.** A tester of the operator's tools, on real processes. It was seen once, and a test repeats it.

**How it showed.** `baton amend show` and `sign` said "It can be submitted" of a draft, in a folder that had a rival amendment with the same number. `submit` then refused it.

**Cause.** They counted only its signatures (`baton/src/commands/amend/wording.rs`).

**Fix.** If the folder has another amendment with its number, they say that it must be drafted again.

**Cost.** None.

**Tests.** An assertion in `an_unsound_amendment_is_refused_with_the_reason`.

**Attacked.** `show` and `sign` tell the truth of a rival draft. One that has itself been enacted is still said to be ready to submit, which was left.
