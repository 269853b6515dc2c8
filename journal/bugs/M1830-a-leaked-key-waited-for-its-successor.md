# M1830. A leaked key was retired only once its successor ran

**State:** fixed

**Found by.** Reading [the design of successors](../successors.md).

**How it shows.** An agency whose server is stolen, and that has no other machine yet, could not take that key's vote away. Format 10 did so within five minutes. And until the council had made its upgrade, `replace` was refused.

**Cause.** `replace` could only promise seats.

**Fix.** `replace --now` gives them, as format 10 did. So does any `replace` under the old rules.

**Test.** `a_leaked_key_is_retired_though_its_successor_never_starts`.
