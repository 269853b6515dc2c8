# T802. A row that was put off in an outage played at its old time

**State:** fixed

**Found by.** A tester of the clients, on real processes.

**How it showed.** A row fell due just after every server had died. The director stopped the player and gave the row a later time, or a cue. It played right after the resume.

**Cause.** A player sent every unanswered command of its journal again, whatever the list now said.

**Fix.** Such a row is only looked up, with a warning. If it never applied, it waits for its new time. A copy that a server has cannot be taken back.

**Cost.** It does not play before the old command has expired.

**Tests.** `a_row_that_never_left_and_is_then_put_off_plays_at_its_new_time_or_cue`.
