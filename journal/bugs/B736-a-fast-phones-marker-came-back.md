# B736. A deleted marker from a phone whose clock was ahead came back with a new link

**State:** fixed

**Found by.** A tester of the bridges' fixes.

**How it showed.** A phone that was 30 s ahead placed a fire, and deleted it 7 s later. taky's next greeting brought it back.

**Cause.** The marker's stamp was later than the coming of its deletion, so it was taken for new.

**Fix.** An event that has been heard before is late, whatever its stamp.

**Cost.** A greeting's repeats are counted as `late`.

**Tests.** `a_deleted_marker_from_a_clock_that_is_ahead_is_late_when_it_is_repeated`.
