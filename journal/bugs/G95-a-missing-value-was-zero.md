# G95. A missing heading was taken for north, and a missing id for entity 0

**State:** fixed

**Found by.** A second reader, attacking the fix of [G79](G79-negative-numbers-in-python.md).

**How it showed.** By attacking [G79](G79-negative-numbers-in-python.md). `{"steer": {"id": 7}}` turned the entity north, and so did a `coast` with no heading, or `None` in Python.
`find(person.vehicle)` gave entity 0 for a person who was not aboard.

**Cause.** In those fields a message cannot tell zero from nothing, and zero is a sound value of each.

**Fix.** A heading is `optional`, as the ids of commands are, and the gateway refuses a command that lacks it. So is the id of a `Find`.

**Cost.** A gRPC client must generate its code again, or a heading of exactly 0 is refused as missing. The servers' formats are as they were.

**Tests.** `test_a_value_that_is_missing_is_not_taken_for_zero`, `test_a_bad_command_says_what_to_change`.

**Attacked.** Every other field of every request was read for the same mistake, and two had it: [G106](G106-missing-attributes-erased-them.md). A missing place, kind, region, speed, radius or turn is refused. A `close` with no kinds opens its region, and an `invite` with no agency withdraws, both as documented.
