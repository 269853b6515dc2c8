# M36. Retired keys mislead a reader that knows of no amendment

**State:** open

**How it showed.** A reader has only the first world file. It is given a forged recording, or reaches only liars and holders of retired keys, and these are a quorum of the first roster. It believes them.

**Cause.** It takes the first roster for the present one.

**Fix.** None is possible from inside. Take a world that was never amended, in which that quorum is honest and the other servers are down, as f may be. The reader gets the very same bytes there,
and must believe them, or one crash would stop every read. Only knowledge from outside tells the two apart. So a reader keeps amendments beside its world file, `baton amend status` fetches them,
and one honest server is enough to learn them all.

**Cost.** None.

**Tests.** `retired_keys_cannot_mislead_a_reader_that_has_heard_of_no_amendment`.
