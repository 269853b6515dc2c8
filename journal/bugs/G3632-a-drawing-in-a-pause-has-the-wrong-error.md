# G3632. Python's drawings in a pause raise the wrong error

**State:** open

**Found by.** A tester of the connectors, on real processes.

**How it showed.** `draw` and `erase` raise a bare `ImpossibleError`, where the package's README promises `NotRunningError`.

**Cause.** `from_call` in `errors.py` ignores `baton-code`.

**Proposed fix.** Go by that code where there is one.

**Tests.** `test_a_drawing_in_a_pause_raises_not_running` is expected to fail.
