# O83. A group of seven failed seven rounds in a row under attack

**State:** open

**Found by.** The outsider, in seed 18822, on `a952620e`.

**How it showed.** As two agencies went from `grind` to `hoard`, region 5 committed nothing for 10 s, which broke P7. Height 890 was decided in round 7. The region then caught up, and no answer was wrong.

**Cause.** Not found. The cores were about 95% busy, and shared with five runs of the witness. The disk was not slow.

**Tests.** None.
