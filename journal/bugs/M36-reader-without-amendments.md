# M36. Retired keys mislead a reader that knows of no amendment

**State:** open

**How it showed.** A reader has only the first world file. It is given a forged recording, or reaches only liars and holders of retired keys, and these are a quorum of the first roster. It believes them.

**Cause.** It takes the first roster for the present one.

**Fix.** None is possible with servers' keys alone. Take a world that was never amended, in which that quorum is honest and the other servers are down, as f may be. The reader gets the very same bytes there,
and must believe them, or one crash would stop every read. Only knowledge from outside tells the two apart. So a reader keeps amendments beside its world file, `baton amend status` fetches them,
and one honest server is enough to learn them all.

**Cost.** None.

**Tests.** `retired_keys_cannot_mislead_a_reader_that_has_heard_of_no_amendment`.

**Attacked.** The argument holds while a reader goes by servers' keys alone, and so for this protocol. It does not rule out another one: the agencies' own keys are not retired, and could sign every few minutes which edition is the newest.
A reader would refuse a world without such a lease, and a recording would need their signatures on its end. That puts those keys online, stops reads when they are not, and was not tried. Knowing only the first of two changes is no help either.
