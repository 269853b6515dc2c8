# C801. Trusted disks can lose a wide council's confirmed pause

**State:** open

**Found by.** A tester of lost disks, on real processes.

**How it showed.** Four seats of twelve were down while a pause was confirmed. The other eight lost their disks, and operators trusted as many as the manual says. A region then played on.

**Cause.** A trusted seat follows `faults() + 1` survivors, which is four. Only `seats - quorum + 1` of them, which is five, must include a witness.

**To try.** Use that number in `Sitting::is_prevoted_by` and `Councillor::votes_above`, once the model has such a council. No fix was built.

**Tests.** None yet.
