# G62. One huge command made a whole load from Python unknown

**State:** fixed

**Found by.** Not recorded.

**How it showed.** `try_all` was given a `Set` of 5 MB among good commands. It and all after it, and those of its batch before it, were called unknown, though none had
been read.

**Cause.** gRPC ends a call at a message that is too large, and an error in mid-stream says nothing of what has taken effect.

**Fix.** A command of over 1 MiB raises `InvalidError` before anything is sent, as one that cannot be encoded does. A smaller one that is too large is rejected by the
gateway, alone.

**Cost.** None.

**Tests.** `test_a_huge_command_is_invalid_and_leaves_no_other_in_doubt`.

**Attacked.** By reading only. Nothing was found.
