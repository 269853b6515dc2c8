# R704. A finished part that had lost its second half passed the audit

**State:** fixed

**Found by.** A tester of the operator's tools.

**How it showed.** `baton audit` exited with 0 on 300 ticks of 600, and `baton branch` restored from there.

**Cause.** A file that ended early was taken for one whose recorder had crashed, even if its preamble said that more had been synced. A recorder that went on then lowered that figure.

**Fix.** Such a part is damaged. Only ticks that are asked for by number, and that do not need the lost bytes, can still be read. Shortened notes are always an error.

**Tests.** `a_part_that_is_shorter_than_what_was_synced_is_named_and_gives_only_its_earlier_ticks`. Older tests made their torn writes by cutting off synced bytes, which no crash does. They now tear what had not been synced.
