# Convictions

## The problem

Every reader judged each proof afresh, and two guesses had grown around that.

- `may_be_forgetting` took two votes with distant flush numbers for those of a trusted disk. A liar can number its seals so, and status then exited with 0 ([M831](bugs/M831-status-passes-a-proven-liar.md)).
- `has_lapsed` dated a proof by its holder's clock, to tell it from one that a retired key had forged. A newcomer or a reader had no such date, so a true conviction was lost after two changes of seats, and for the whole of a pause ([M832](bugs/M832-evidence-that-readers-refuse.md)).
  A slow clock kept a forged one ([K32](bugs/K32-a-true-conviction-lapses.md)).

## The rule

1. A proof convicts while it can be verified by the newest edition.
2. The council logs each conviction, in the same log as the amendments. What it has logged needs no proof any more.
3. A conviction stands until the server is retired or pardoned. A pardon is an amendment, and covers the votes that name an earlier edition than its own.

No clock takes part. `may_be_forgetting`, `has_lapsed`, the dates in the log and the word of f+1 holders are gone.

## Why it holds

| demand | argument |
| --- | --- |
| No honest server is convicted | An entry needs an honest seat's prevote. That seat has verified each proof, by an edition at least as new as the last that the log had enacted (`council/charges.rs`). So more than f accusers still had their seats when the entry was made, and one is honest. Two votes need only the culprit's own key. |
| A true conviction is not lost | Each entry copies the record. The liar's mates show the proof to the council's seats until it is logged, and proposers take turns. A seat that holds a proof which could lapse takes up no amendment until that is logged ([M1261](bugs/M1261-an-amendment-overtakes-a-proof.md)). |
| A halted council hides nothing | Status also counts each proof that it can verify. A halted council enacts no amendment, so no proof lapses meanwhile. |
| A liar voids no draft | A conviction takes neither a motion's number nor an edition. Only a pardon does, and that needs f+1 agencies. |
| Entries stay small | The record has 7 bytes for each convicted server that still has a seat: 1.4 kB if one agency's 200 servers all lie. It is empty otherwise, and takes no bytes. A liar causes one entry, however often it lies. An agenda has at most 8 proofs. |

This is an argument, and not a model: the record is a function of a log whose order `lab/spec/src/council.rs` already checks. `server/tests/node/convictions.rs` plays each row.

**What is left.** A proof that reaches the council only after an amendment has retired its accusers looks like a forgery. Status says that it cannot be verified, and names only the region.
A fork across two rounds names no server, so the council logs nothing of it. A pardon also covers what its server signs until its regions have adopted it.

## Options

| option | why not |
| --- | --- |
| A conviction is an unsigned amendment | Each takes an edition's number, so an agency with 200 servers could void 200 drafts, among them its own expulsion. |
| The bill that retires an accuser carries the proofs | Its drafter can leave them out, and signers may be off the network. |
| Log only false blocks, since two votes prove themselves for ever | It saves one entry for each liar, and needs a rule for each kind. A fork's culprits would still be lost. |
| A pardon is a motion of the clock | It would need a time, or the flush numbers that a liar chooses. Every vote already names its edition. |
| `trust-disk` writes the pardon's draft | Any other amendment voids it, and the server's machine has no agency's key. It prints the command instead. |
| Every trusted disk needs a pardon | The documented procedure for lost disks would end at exit code 3 again ([C804](bugs/C804-a-trusted-server-keeps-status-at-3.md)). |

So there is one exception, at the source. A mate makes no evidence of two votes at the open height while their server and f others wait there to rejoin (`Rejoins::may_be_trusted`).
That is the state in which the procedure trusts a disk. It takes an honest server with an empty disk besides f liars, so they cannot feign it alone. Whoever shows the two votes later still convicts, and a pardon is then the answer.

## A council that was rolled back

A server never takes an entry that [undoes](bugs/K18-a-rolled-back-council-loses-a-pause.md) its own. It keeps the change, and stands still. Nothing new is stored or sent: its own entry is the proof, and status finds the two among the servers' entries.
The first idea was to spread the pair, so that the whole world stops. That needs a record on disk and a way to end it. As it is, the stop ends when the council has decided more motions than were lost.
Both entries must be of the same seats. Otherwise the keys of a retired council could forge the earlier one, and stop a server for good.

## Changed tests

| was | is |
| --- | --- |
| `a_conviction_that_rests_on_a_leavers_word_lapses_and_no_other_does` | `a_conviction_stands_unless_its_proof_needs_a_leavers_word_and_came_after_the_amendment`, with the same cases and the same test of who leads. "Late" is now played with a real amendment, and not with a backdated one. It asks whom the entry convicts, where it counted stored proofs, since a lapsed proof is now kept. |
| `a_server_whose_clock_is_behind_drops_a_conviction_that_a_retired_key_forged` (K32) | `a_retired_key_convicts_nobody_through_a_server_that_was_away_whatever_its_clock_says`, with the same clock errors. |
| `a_reader_can_check_a_conviction_whose_accusers_have_kept_their_seats`, `a_reader_can_check_a_true_conviction_after_a_change_of_seats` (M832) | `a_reader_can_check_a_proof_whose_accusers_have_kept_their_seats_and_otherwise_the_entry`. |
| `a_newcomer_takes_over_a_true_conviction_so_that_it_outlasts_a_second_change_of_seats` (M832) | `a_newcomer_and_empty_disks_know_of_a_conviction_whose_proof_they_cannot_verify`, in which every honest holder but the leaver loses the proof. |
| `a_lapsed_proof_does_not_keep_the_next_from_convicting_for_good` | The same name. It no longer counts ticks or shows a second proof before the amendment, which the council would now log. |
| `a_liar_stays_known_when_its_accuser_leaves_if_an_honest_server_in_the_new_seats_says_so`, and the same in a pause (M832) | `a_proof_that_cannot_be_verified_names_nobody_unless_the_council_logged_it_in_time`, in which even all holders together convict nobody, and the test of the pause on whole servers. |
| `a_world_is_degraded_…_but_not_by_a_trusted_disks_second_vote`, `…_by_a_liar_that_feigns_a_lost_disk` (M831) | Both proofs give 3. The trusted disk's half is `two_votes_are_excused_only_while_their_server_and_f_mates_wait_to_rejoin`, and the procedures in `baton/tests/commands/operating.rs`, which are unchanged. |
| `a_lie_is_kept_beside_a_vote_that_its_server_may_have_forgotten` | `a_pardon_takes_more_than_one_agency_and_covers_all_that_was_signed_before_and_nothing_after`: the later lie still shows. |
| The expected failures of K18, K68, M713 (two), K15, M36, K34, A21, K1 and K33 | Each plays the same faults, and demands the honest answer that its bug's file gives. They demanded what no protocol can give. |

`docs/operating.md` said that status says `ATTESTED` "if the proof can no longer be checked, but f+1 servers say that they verified it in time". The council's certificate replaces that word.

## Trial runs

These were on real processes, with the lab's liars.

- A seat of the council proposed a false block. Status exited with 3 through its restart, a power cut of all, the replacement of two of its mates, the loss of the last one's disk, and a pause. A pardon in the pause gave 0. Its next lie gave 3 again, and a halted council still named it.
- Eight servers had 15 rounds of power cuts, some in the middle of a change of the clock, and of old or empty disks on the council. In 13 of them another seat lied. Nobody was convicted, and no server took the council for rolled back.
  Each old disk in a power cut of all halted its group until `trust-disk --moved`, which is O30. As a control, all four seats were rolled back, and status said so.

Reading found [M1261](bugs/M1261-an-amendment-overtakes-a-proof.md). The changed tests in `node/convictions.rs` are as strict as the table says. So are the former expected failures, but that M713's case without a lock [is no limit](limits-second-reading.md).
