# G94. Python refused a token as it is read from its file

**State:** fixed

**Found by.** Not recorded.

**How it showed.** `connect(token=open("view.token").read())` was told that the gateway needs one of its tokens.

**Cause.** The file ends with a line break. The gateway drops that when it reads the file, and so did `connect` when it found the file by itself, but not when it was given the text.

**Fix.** It drops it in every case.

**Cost.** None.

**Tests.** `test_python_takes_a_token_as_it_is_read_from_its_file`.

**Attacked.** Read for a token that is empty or only a line break. That is taken as no token, as an empty one was before.
