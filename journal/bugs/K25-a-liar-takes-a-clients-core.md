# K25. One lying replica can take a whole core of a client

**State:** open

**Found by.** A reader of the documents.

**How it showed.** Frames of 60 MiB took a core and 127 MB. Other agencies' servers still got their turns.

**Cause.** A client shares its reading among agencies, but does not bound it.

**What a fix needs.** A budget for each agency's frames that bring nothing new. Honest copies of a hedged block are such frames too, so it needs measuring under load. It was not tried.

**Tests.** `a_client_stops_listening_to_a_replica_that_floods_it_with_what_it_never_asked_for` is expected to fail. It shows that the frames are decoded without bound, and does not measure the processor.
