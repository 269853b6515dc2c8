# G37. A branch's cursor that names no world is resumed on the parent

**State:** open

**How it showed.** By reading the fix of [G23](G23-cursor-of-another-world.md). A reader that gives `resume` without `world` to the parent's gateway gets no `reset`, and keeps whatever the branch had shown it.

**Cause.** A cursor is only a tick, and a parent does not know that it has branches.

**Fix.** None has been made. A gateway could resume no cursor that names no world. That is one line in `Gateway::is_our_cursor`, but every reader that leaves `world` out would then get
a whole snapshot at each break. The outsider, the witness and `tests/test_grpc.py` are such readers, and must name the world first, or they would no longer check resuming.

**Cost.** None.

**Tests.** Expected to fail: `test_a_cursor_that_names_no_world_is_not_resumed_on_a_parent`.
