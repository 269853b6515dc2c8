# L3054. One lying server could fill the memory of other agencies' gateways and recorders

**State:** fixed

**Found by.** A tester that played a lying server, and a reader who went through [every message](../what-a-message-costs.md) that a client takes.

**How it showed.** The liar sent one old entry of the clock, with an amendment of 16 million one-byte clauses. A gateway grew from 31 MiB to 2,882, and stayed so.
By reading, a server could also ask a client for an amendment of up to 192 KiB, 512 times a second, and pay only for its questions.

**Cause.** A clause takes 88 bytes in memory. A client decoded any plain frame of up to 64 MiB before it looked at its length, and kept an older entry unchecked. A server's account counted the bytes that it had sent, and nothing that those caused.

**Fix.** A client gives up on a plain frame that is longer, or has more fields, than an honest one of its kind. It checks an entry that holds an amendment before it keeps it, however old. It charges a server for the amendments that it sends it.

**Cost.** None for honest servers. A liar can still make a client hold over 100 MB while it decodes one frame, or reads one answer about petitions.

**Tests.** `a_client_decodes_no_more_of_a_plain_frame_than_an_honest_server_sends`, `an_old_entry_with_a_made_up_amendment_is_refused`, `a_server_pays_for_the_amendments_that_it_asks_a_client_for`.
