# G106. A `set` with no attributes erased them, and a `Find` with no id gave entity 0

**State:** fixed

**Found by.** A second reader, attacking the fix of [G95](G95-a-missing-value-was-zero.md).

**How it showed.** By attacking [G95](G95-a-missing-value-was-zero.md). `{"set": {"id": 7}}`, or `Set(7, None)` in Python, was applied and left the entity with no attributes. Over gRPC, an empty `FindRequest` asked for entity 0.

**Cause.** As in G95: in those two fields a message could not tell nothing from an empty value or zero.

**Fix.** Both are `optional`, and the gateway refuses a request that lacks one. Attributes that are given and empty still erase.

**Cost.** A gRPC client must generate its code again, or it can neither erase attributes nor find entity 0. The servers' formats are as they were.

**Tests.** `test_attributes_that_are_missing_do_not_erase_those_that_are_there`, `test_a_bad_command_says_what_to_change`, `test_a_failure_has_its_status_code`.

**Attacked.** On a real gateway, entity 0 was found over HTTP, which the map uses, and from Python, also by a NumPy integer. Empty attributes erased, as text, bytes and JSON. `null`, `None`, `False` and `0.0` were refused.
