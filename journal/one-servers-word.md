# What one server's word may move

A liar raced the clock ([M3051](bugs/M3051-one-servers-word-raced-the-clock.md)), and another stopped the council ([M3052](bugs/M3052-a-wavering-newcomer-stopped-the-council.md)).
In both, a decision that all share rested on something that one server had said. This entry has the two designs, and then every field that is believed without f+1 signatures or a certificate.

## The leap

A certified tick that is not yet due shows a missed change, or a group whose clocks are fast. Only the group's own servers can tell which. So each signs the last tick that it had
played or voted for when a new entry put that tick off. The word of f+1 servers of one group is a proof, as with sightings, and the two now share their code (`Testimony`, `Witnesses`).

A tick that was certified by the old schedule has f+1 honest voters, so the liars cannot withhold the proof. They are of the roster that certified it, which therefore counts [for that tick](bugs/M3761-a-leavers-word-did-not-level-its-group.md). An honest word rises only when a signed change is heard, so no leap feeds on itself.

| option | why not |
| --- | --- |
| Each word names a schedule, and stops counting once a leap has answered it. | It is not needed. A word bounds the leap by a tick, and the clock cannot leap to one tick twice. The log's record of an overrun has no schedule either, and would have needed a new one. |
| The words of a quorum | One liar withholds the proof (the model's `WordsOfAQuorum`). |
| A word names the server's last commit. | A liar that alone has the certificate leaves one honest word too low (`WordOmitsVotes`). |
| Each entry lowers `level_max`. | It changes the stored entry, and a group that is still cut off could not be levelled. |

`lab/spec/src/overrun.rs` has three honest servers and a liar, with clocks up to two ticks fast. Each of four flaws breaks an invariant in six to eight steps.
The older model of the clock never had the bug, since its one crew speaks with one voice.

If the group that is ahead has more than f servers that are silent, or have lost their disks, there is no proof, and its regions wait until the schedule gets there. Before, one word was enough.

## The handover

The first idea was that a newcomer signs that it is ready, and the agenda carries that. It was not built, for two reasons. A signed word cannot be taken back, so a lying proposer could
seat an honest newcomer that has since died, and leave the council no quorum. And a voter also asks whether it hears the seats that stay, so voters could still be made to differ.
Each seat's own judgement is what makes a handover safe. So it stays, and what must change is that a refusal holds up nothing else.

| which rounds carry a handover, a bill or a charge | result in `lab/spec/src/agendas.rs` |
| --- | --- |
| all, as before | A wavering newcomer and a silent seat fail every round. |
| only the first | On links that are too slow for the first round, nothing is ever enacted. |
| the even ones | The same, if round 1 is the first that is long enough. |
| the first, and those whose number has the parity of the last entry's height | Sound for 4 to 10 seats, with up to three rounds that are too short. |

A height then ends within two rounds for each faulty seat, and two more. A newcomer that lies can put its own handover off until it is overdue, as it can by silence.

## Every unproven field

The verdicts come from reading, except where a bug or a model is named. "Time" means that a lie delays something by a bounded amount, and changes no result.

| where | field | who must say it | a lie costs |
| --- | --- | --- | --- |
| agenda | `overrun` | was the proposer | Now proven (M3051). |
| | `next_edition`, `act`, `charges` | the proposer, and each voter checks them by what it has heard | a round (M3052) |
| | `time_us` | the proposer, within 1 to 5 s of each voter's clock | A leap that is called for can be up to 5 s longer ([M241](bugs/M241-a-backdated-entry-made-a-leap.md)). After failed rounds, a motion that is already over 5 s late can be refused. |
| | `rejoins` | the proposer | Nothing. A seat heeds only its own fresh nonce. |
| | leaving anything out | the proposer | time, until the next proposer |
| | `frontier`, `unrecorded`, `sightings`, `motion`, `filings` | proven | |
| clock's news | `is_ahead` | was any contact | Gone (M3051). |
| | `holds`, `furthest`, `overrun`, `receivers_overrun`, `moved_us`, `parts_unrecorded`, `ask` | the sender, of itself | It is told less, or twice a second. |
| council | `Ready`, `Rejoin` | the sender, of itself | up to two entries a second, or some failed rounds for each (M3052) |
| | `Remembers` | so many seats that each quorum has one | Nothing. It counts only for a disk that its operator has trusted. |
| | `Absent` | signed, by f+1 | |
| | the round of a vote | more seats than may lie | |
| heartbeat | clocks and echoes | the middle of the group | Nothing beyond what honest servers say. |
| | `held_up_ms` | the sender, of itself | time: as a proposer it is not prompted, and so gets its whole timeout |
| | that it came | the sender | A liar counts as present for a handover. With an overdue newcomer it can then halt the council, which is a second fault (the model `council`). |
| mates | `Rejoin`, `Doubt`, `Idle` | one seat | blocks without ticks, at the chain's pace |
| | `Remembers` | as in the council | |
| | `Complaint`, `RoundTrip`, `Head::ask` | f+1 | |
| | an outline's `bytes`, a `Sketch` | the builder | time, once, after which it is not believed |
| | a vote's height, as a rumour | one mate | one fetch |
| | `Holds` | 2f mates | |
| | a forwarded slice, as a sign that mates hold it | one mate | time: a certified batch may be proposed before it has spread |
| | `NoCheckpoint`, an empty `Fetched` or `Past` | the sender, of itself | Another is asked. History is given up only on the word of 2f. |
| neighbours | a notice, with its stretches | all 3f+1 for a bet, and a certificate for a vote | one round, and the chain's notices are then ignored |
| | a quiet notice; `Late` | f+1; the sender, of itself | a wait of 10 ms; a hop |
| | a gap in a stream, `RetransmitRequest::sent` | one server | one request at a time |
| | a `Head` | checked when it matters | |
| anyone | `Editions::Have` | the sender | It is asked, among f+1. Its false proofs draw no penalty, and it still pays for them. |
| to a client | `Time`, `interrupted_at`, `Located`, `Reach`, `Unavailable` | f+1, or a quorum | time |
| | `Preview` | nobody uses it before its certificate | |
| | `Drafts`, `Petitions` | the reader checks their signatures | Not followed into `crates/amend`. A tester has shown that a false copy of a petition could displace the true one's first step. |
| | `Status` | one server, of itself | Not followed into what `baton status` and the gateway's health make of it. |
