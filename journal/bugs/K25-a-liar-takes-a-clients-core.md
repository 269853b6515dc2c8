# K25. One lying replica can take a whole core of a client

**State:** fixed

**Found by.** A reader of the documents.

**How it showed.** Frames of 60 MiB took a core and 127 MB. Other agencies' servers still got their turns.

**Cause.** A client shares its reading among agencies, but does not bound it.

**What a fix needs.** A budget for each agency's frames that bring nothing new. Honest copies of a hedged block are such frames too, so it needs measuring under load. It was not tried.

**Tests.** `a_client_stops_listening_to_a_replica_that_floods_it_with_what_it_never_asked_for` is expected to fail. It shows that the frames are decoded without bound, and does not measure the processor.

**In format 11.** A client keeps an account of what it has asked each server for, and drops one that exceeds a budget of other bytes ([the decision](../strangers-and-liars.md)).
The test above now passes unchanged, beside others in `client/tests/session/floods.rs`. `a_client_drops_a_server_whose_frames_never_end` covers bytes that never make a frame.
