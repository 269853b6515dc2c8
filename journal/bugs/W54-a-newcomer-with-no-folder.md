# W54. The witness crashed when it emptied the disk of a newcomer that had none yet

**State:** fixed

**Found by.** The witness, in seeds 66009, 66010 and 66011.

**How it showed.** Each run ended early with `FileNotFoundError`, and so gave no verdict.

**Cause.** The witness killed a newcomer some 50 ms after starting it, before that had made its data folder, and then deleted the folder (`lab/witness/operations.py`).

**Fix.** It deletes the folder only if there is one. No fault, wait or check changed.

**Cost.** None.

**Tests.** None of its own. With the fix, each of the three seeds plays that round and holds every promise.
