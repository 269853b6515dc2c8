# T19. A time in another zone was taken for UTC

**State:** fixed

**Found by.** Not recorded.

**How it showed.** `baton clock pause --at 2027-03-01T17:00:00.5+10:00` planned the pause for 17:00 UTC, ten hours late. `--start` read times in the same way. Python's `isoformat()` writes that form.

**Cause.** After a fraction of a second, the library accepts any offset that begins with `+`, and ignores it. Without a fraction it refuses one.

**Fix.** A time may end only with `Z`, `+00:00` or nothing. Any other is refused, and the message asks for UTC.

**Cost.** None.

**Tests.** `a_time_in_another_zone_is_not_taken_for_utc`.

**Attacked.** The forms of Python's `isoformat()` and `str()` in UTC, with and without a fraction or a zone, are accepted and give the same moment.
