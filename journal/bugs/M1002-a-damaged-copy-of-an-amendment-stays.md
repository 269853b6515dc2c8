# M1002. A damaged copy of an amendment beside the counter was never written again

**State:** fixed

**Found by.** A reader of [C900](C900-a-new-disk-cannot-find-its-mates.md)'s fix.

**How it showed.** The copy stayed damaged through every restart, and hid all the later ones. So a new disk could not have found mates that had since been replaced.

**Cause.** The copy was kept as a world's folder is, where a file that exists is left alone, since each writer may have another quorum's proof.

**Fix.** This folder has one writer. At a start, and at each amendment, the server writes every file that differs from what it knows.

**Cost.** It reads those files once more at each amendment.

**Test.** `a_damaged_copy_of_an_amendment_beside_the_counter_is_written_anew` was seen to fail without the fix.
