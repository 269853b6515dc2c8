# M36. Retired keys mislead a reader that knows of no amendment

**State:** limit

**Found by.** Not recorded.

**How it showed.** A reader has only the first world file. It is given a forged recording, or reaches only liars and holders of retired keys, and these are a quorum of the first roster. It believes them.

**Cause.** It takes the first roster for the present one. A new client did so even with an honest server in reach, if the others answered first.

**Fix.** A new client holds back what servers say until each that it has dialled has told its edition or is down, and it has fetched what they offer (`client/src/introduction.rs`).
It waits half a second for that, and again after each amendment. False offers cannot keep it from asking the honest server.
A command is sent meanwhile, unless its tick is five minutes beyond what the world is known to have reached, and is neither answered nor refused. Three tests demand a first answer within 150 ms though one server is silent, so a client with a command gives up on a server that has taken its link
and says nothing for 120 ms, or for as long as the link took. One that is far away takes long over its link, and is waited for.

Every client now saves the amendments that it learns, where only `baton amend` did, so a folder is misled only about changes that none of its clients has seen. Recorders sign their files ([M162](M162-another-worlds-recording.md)),
so nobody need set their amendments aside to read their own.

**Tried and given up.** Keys that destroy themselves were only thought through. A leaver that is dead when it is replaced (promise 48) destroys nothing, and a branch needs the keys of its tick's members (58).
If every replica erased its key at each adoption, too few would be left for a quorum. That needs keys that evolve, and stops only a thief who comes afterwards, not an agency that has kept a copy or a backup.

**Why the rest cannot be closed.** Take any protocol, and two worlds with one first file. A is never amended. Only a quorum Q of each group runs, and every other machine is down or cut off for as long as we like, which is no fault.
Promises 19, 29, 55 and 56 demand that Q goes on, and that a reader or an audit with that file accepts what comes of it. In B the seats were changed, and someone has copies of all that Q's servers held before, which promise 51 says is harmless.
He runs the honest program on them, with commands of his own agency, and plays A. The reader gets the same bytes at the same times, so it accepts them, or else it breaks those promises in A.
A lease changes nothing. If Q can renew it, so can the copies. If it takes anyone else, such as the agencies' own keys, then A stops when it runs out. Nor does a longer wait, since A's silence has no end.
So only knowledge from outside helps: the folder `amendments`, or one honest server.

**Cost.** While a server is silent, a new client's first read takes half a second longer. So does its first command while a server neither takes nor refuses a link, and 120 ms while one hangs. A liar can cause that.

**Tests.** `retired_keys_that_answer_first_cannot_mislead_a_new_reader_that_reaches_one_honest_server`, `retired_keys_that_answer_first_cannot_answer_or_refuse_a_new_clients_command`, `retired_keys_that_answer_first_cannot_postdate_a_new_clients_command`, `a_new_reader_waits_only_briefly_for_a_server_that_says_nothing`.

`status_reaches_servers_that_have_moved_though_its_folder_lacks_the_amendments` demands the saving. `retired_keys_cannot_mislead_a_reader_that_has_heard_of_no_amendment` was expected to fail,
and is deleted: it demanded what the proof above rules out.

**Attacked.** The wait did not cover the time ([R41](R41-retired-keys-tell-the-time.md)), and held answers without limit ([R42](R42-held-answers-fill-memory.md)).
The proof stands for a reader that hears no honest server: keys that evolve, leases and longer waits all fail on world A. A command used to end the wait, though an honest server was 80 ms away.
In a world older than five minutes a first command is sent only after the wait. Beside a dead server it is answered within 270 ms if that one hangs, and 650 ms if its machine is off: `a_new_client_of_an_old_world_waits_only_briefly_for_a_server_that_is_dead`.

**Attacked again.** A folder with no amendments audited and branched a recording that had one, with the same steward. A recording that ended before two replacements passed for the agency that had signed it.

**A second reader's verdict, in format 9.** The proof stands for a reader that can reach no honest server. Two things round it did not.

- *"Until it reaches one honest server" hid that it never tries.* A client dials only its own regions' groups. If a whole group had left and still answered at its old addresses, it was misled with the rest of the world in reach.
  The commit "Have a new client ask the council when its group shows no fresh entry" mends that, and was reverted: it delayed a reader that reaches only one server, and had not passed the simulator.
- *World A no longer runs for ever on a group's quorum alone,* since its lease ends. A client that refused every tick beyond the lease that it knows would make a thief need a quorum of an old council too, even if he controls the network.
  That is not built: it gains nothing where the council is one group, and would make every reader depend on the newest entry. So the limit could be narrower than it is.

Its test, `retired_keys_cannot_mislead_a_reader_that_has_heard_of_no_amendment`, is [restored](../restored-tests.md), and is expected to fail.

**In format 11.** `baton status` and each audit's verdict print the edition's id. `--edition ID` makes `audit`, `custody`, `export` and `branch` refuse a world that lacks it. It is an option, since only a person can bring the id.
Tests: `retired_keys_mislead_a_reader_only_if_it_goes_by_another_edition_than_the_present` and `an_audit_and_a_rejoin_can_be_held_to_the_edition_that_status_prints`.
