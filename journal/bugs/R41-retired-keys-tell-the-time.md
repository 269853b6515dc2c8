# R41. Retired keys that answered first told a new reader the time

**State:** fixed

**Found by.** A second reader, attacking the fix of [M36](M36-reader-without-amendments.md).

**How it showed.** A new client had only the first world file, and an honest server was 80 ms away. Two retired keys and a liar said that it was an hour earlier, and the client gave that as the confirmed time.

**Cause.** The wait of [M36](M36-reader-without-amendments.md) lets the time and the clock's state through, since they are part of a greeting. A read of the time needs nothing else, so it ended at once.
And a time that the first roster had confirmed stayed confirmed when the amendments came.

**Fix.** A read of the time or of the present waits for the introduction like any other. An amendment that comes during it has the time worked out again from the new groups.

**Cost.** While a server is silent, a new client's first read of the time takes half a second longer.

**Tests.** `retired_keys_that_answer_first_cannot_tell_a_new_reader_a_false_time`, which fails without either part.

**Attacked.** A read with a short timeout still got the false time: [R64](R64-a-short-timeout-took-a-false-time.md).
