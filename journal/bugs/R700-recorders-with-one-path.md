# R700. Two recorders with the same path hid each other's death

**State:** fixed

**Found by.** A tester of the operator's tools.

**How it showed.** Two machines divided a world with `--share`, in folders of one name, as the shipped service has them. One recorder was killed. `baton status` exited with 0 until its ticks were gone, and after.

**Cause.** The servers knew a recording by the hash of its path, so the live recorder replaced the dead one's place each second.

**Fix.** The id is random, and is kept in `recorder.place`. A folder that is run under another path or with other regions draws a new id, since a copy may run beside its original. It keeps the ids that it had at the same path, and goes on ending them.

**What failed.** The first fix ended any former id, once. A tester showed that a copy then ended its original's warning, and that a restart left a false one. So a recording that is moved still leaves a warning behind, as it always did.

**The same mistake elsewhere.** A recorder that stopped on an error told the servers to forget it, as if it had reached its `--until`. It now leaves its place.

**Tests.** `a_dead_recorder_is_warned_of_beside_one_with_its_path_and_marks_its_gap_without_its_parts`, and the test in `record/place_file.rs`.
