# L3620. Convicting an agency slowed the whole world

**State:** fixed

**Found by.** A tester of faults and recovery at full size, on real processes.

**How it showed.** One agency of twelve equivocated for 5 s. The whole world's median handoff in the worst second was 58 ms with 48 servers, 146 to 227 with 96, and 1,548 with 144, where the machine was near its limit. With that agency dead it was 24, 36 to 45, and 107.

**Cause.** Each entry of the council was pushed whole, at once, down every link: 10 MB for one entry with 96 servers. A waiting proof made the next entry urgent, so eight liars made up to seven entries in 2.3 s.
Each proof also went down every link, and was in every answer to every survey. Any agency could have an entry made twice a second for ever.

**Fix.** Such entries are offered, and fetched once. Proofs go to the liar's mates and the council, which gathers them for 500 ms. A status repeats none, and requests for entries are rationed. [The journal](../spreading-entries.md) has the rules and the figures.

**Cost.** A server that is no mate of the liar learns of the conviction up to three seconds later, or 10 s later for each hop if the council has halted.

**Tests.** `the_proofs_against_a_whole_agency_go_to_mates_and_seats_and_the_entries_tell_the_rest`, `every_server_is_shown_a_proof_that_the_council_does_not_log`, `a_status_leaves_out_the_evidence_that_the_client_has`,
`an_agency_or_a_seat_that_keeps_asking_for_entries_gets_few_and_holds_up_no_other`.
