# What a message costs, and what its sender pays

A neighbour halted a sound group ([L3050](bugs/L3050-a-neighbours-empty-batches-halted-a-group.md)) and filled a server's memory ([L3053](bugs/L3053-a-neighbours-early-bytes-filled-memory.md)) within its share.
A sender paid for decoding, for signatures and for the disk. It paid nothing for hashes, or for work that grew with what it had sent before.

## The rules

1. A shape that no honest server makes is refused before anything walks it.
2. What a sender has left with us is measured once, and has a running total.
3. Each hash is charged to the message that caused it: 70 ns, and 0.5 ns a byte.
4. A frame costs at least 0.5 ns a byte, even if it is dropped unread.
5. What has no certificate is dropped after a time.

| option | why not |
| --- | --- |
| A price for each kind of message, from its shape | It misses the hashes of what we hold. A `Holds` of 30 bytes has us hash 120 batches, and a `RetransmitRequest` a whole outbox. |
| Time each message | A simulated run would depend on its machine, and a slow server would blame its peers. |
| Charge for hashes in history too | Executing a fetched block is our own work, and catching up would be held to the mate's share. Answers are already charged by the byte. |
| Add the receiving to every frame's price | Built first. It cut an honest client's lists from 858 to 836 in `the_rates_at_which_one_agencys_lists_are_answered`. As a floor it changes nothing there. |
| Drop a room when its sender's link goes down | A liar keeps its link up. An honest sender's bytes may still be certified. |

The count of hashes is kept for each thread, since hashing has no context to carry one. A node that comes from the Merkle cache counts too, or a seed would not replay.

Work is still paid for after it is done, as the token bucket has it. What is checked before is the shape, so one message's work is bounded.

## Measured

A liar flooded one real server of 32 replicas for 20 s with the dearest early bytes that are not refused. Its share is 20% of a core. Each figure is from one run of a development build
beside the release before, on a busy machine, and is what the server used beyond its usual 5%. It played all its ticks in every run.

| flood | before | after |
| --- | --- | --- |
| notices with 8 stretches of 40 short batches | 72%, 85 MiB | 23%, 5 MiB |
| such stretches alone | 46% | 22% |
| stretches of 40 batches of 1 KB | 22% | 21% |

## Every message that a server takes

The verdicts come from reading, except where a bug is named. All are bounded in length by their kind, and in fields, before they are decoded.

| message | work beyond decoding | what is kept | verdict |
| --- | --- | --- | --- |
| any frame | receiving | its queue, until the link closes | Was free if dropped unread (L3050). |
| a packed frame | by its length in Borsh | under 1 MB for a link | Sound. A repeated stretch was charged only for its packed length, and could copy 30,000 batches. Only possible ones are now remembered. |
| heartbeat | one signature | 8 samples | sound |
| `CrewSlice`, `Stretch` | hashes, seals | 4 MiB for a seat and chain | L3050, L3053. The room counts bytes of Borsh, and batches that came packed can take several times that, for ten seconds. |
| `StreamSlice` | up to 32,000 hashes, seals | only if certified | Its hashes were free. |
| `Holds` | up to 120 hashes | 93 places for a mate | Its hashes were free. |
| `RetransmitRequest`, `Want` | hashing the outbox or inbox | 256 requests for a link | Their hashes were free. The answer is paid by the byte. |
| `Vote`, `Polka`, `Outline`, `Sketch` | seals | a few rounds, and 16 heights within a room | A bill's clauses were not counted ([L3056](bugs/L3056-bills-in-early-outlines-filled-a-mates-memory.md)), and this reading missed that. Executing a proposal is paid for by the leader's account, and not by its share. |
| `Block`, `Wanted`, `Commands` | hashes, seals | only what is vouched for, or the agency's room | Their hashes were free. |
| `Head`, `Offer`, `Evidence` | seals, one read | one for a sender, or a proof | sound |
| `Fetch`, `FetchChunk`, `FetchPast`, `FetchPiece` | reading and sending | 256 requests for a link | sound: paid by the byte |
| `Fetched`, `Chunk`, `Past`, `Piece`, `NoCheckpoint` | only if asked for | only if proven | sound |
| `Rejoin`, `Doubt`, `Remembers`, `Idle`, `Complaint`, `RoundTrip`, `Late`, `Probe`, `Echo` | one short answer at most | one for a sender | sound |
| `Editions` | an amendment's signatures | one offer for a party | sound |
| `Clock` | signatures | one word of each kind for a server | A new word has us look through all groups for a proof. That grows with the world, and is charged as one signature. |
| `Council`: a vote | a seal | one agenda for each of three rounds | The agenda's proofs are checked at no charge, once in each of the proposer's rounds. Its unchecked bill can take 11 MB until the round is over. |
| `Council`: the rest | signatures | one bill for a sender, one motion | sound |
| `Request::Commands`, `Motion`, `File`, `Bill` | signatures | the agency's room | sound |
| `Request::Petition` | | 192 KiB of Borsh for an agency, which can be 17 MB of clauses | [L3055](bugs/L3055-a-short-petition-beside-a-long-one.md) |
| `Request::Draft` | | one for an agency | sound |
| subscriptions, `Window`, `Precommits`, `Time`, `Renew` | one short answer at most | until the link closes | sound: blocks are paid by the byte |
| questions: `Locate`, `Index`, `Status`, `Run`, `Chunk` and the rest | searching and sending | 256 or 64 KiB for a link | sound: paid by the look and the byte |

Frames from a retired server that is being told so, and from a dismissed client, are dropped at no charge for as long as that link lasts.

## Every message that a client takes

A client has no shares. It reads agencies in turn, and drops a server that sends too much that was not asked for.

| message | verdict |
| --- | --- |
| packed blocks, summaries and previews | Sound: they unpack to at most 32 times their length. |
| any plain frame | It was decoded whole, up to 64 MiB, before its length was judged ([L3054](bugs/L3054-one-answer-filled-a-clients-memory.md)). |
| `Editions::Want` | The answer was free (L3054). |
| `Clock` | An older entry was kept unchecked, with any amendment (L3054). |
| `Piece`, `Chunk`, `Run`, `Index`, `Checkpoint`, `Certificate`, `Precommit` | Each counts against a question or a stream, with a limit on its length. |
| `Located`, `Reach`, `Status`, `Drafts`, `Petitions`, `Time`, `Unavailable` | The same. A status of 4 MiB can hold thousands of its sender's own equivocations, whose signatures are all checked, once for each question. |
