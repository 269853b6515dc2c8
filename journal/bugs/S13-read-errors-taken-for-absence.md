# S13. Other read errors were taken for absence or rot

**State:** fixed

**Found by.** Not recorded.

**How it showed.** By reading, after [S1](S1-unreadable-checkpoints.md). A start that could not read an amendment went on without
the seats that it gave, and so could trim their log. One that could not read `closings` counted retired keys again. A running
server told mates that it lacked a block which it could not read, and a replay stopped short.

**Cause.** Each of these reads dropped its error.

**Fix.** They all stop the server. A read whose caller cannot fail notes the error in the store, and the step ends with it before
its answers are sent.

**Cost.** Availability: a bad sector stops the server when it is first read. Before, only those blocks could not be had from it.

**Tests.** `a_start_stops_at_any_file_that_it_cannot_read_and_names_it`,
`a_read_that_fails_later_stops_the_server_and_is_not_taken_for_rot`.

**Attacked.** With [S1](S1-unreadable-checkpoints.md). Nothing was found.
