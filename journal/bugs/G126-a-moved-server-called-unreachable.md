# G126. `baton status` called a server unreachable that had only moved

**State:** fixed

**Found by.** A tester of the operator's tools, on real processes.

**How it showed.** After `amend address`, every agency but the submitter has a folder without the amendment. From there `baton status` called the moved server unreachable, on every run.
With two servers moved it said `NO QUORUM` of a sound world.

**Cause.** The client dialled the old address, and took the server for down. It then learned the amendment and asked again, but nobody waits for a server that is down.
The transport also carried the old address's failure over to the new one: it paused before dialling, and would not have reported a failure there.

**Fix.** A server that was down and has moved is awaited again (`Servers::await_moved_servers`). The transport starts afresh with a new address (`Endpoint::keep_connected`).
It drops a handshake that is under way at the old one, dials at once, and reports a failure. A link that is up is kept.

**Cost.** If nothing answers at the new address, not even with a refusal, `baton status` waits for it, as for any silent server.

**Tests.** `status_reaches_servers_that_have_moved_though_its_folder_lacks_the_amendments`, on real processes, and `a_failure_at_a_servers_new_address_is_reported_and_one_at_its_old_address_is_not`.

**Attacked.** On real processes, a moved server was dead, was silent at its new or its old address, moved twice, and swapped addresses with another. Then all were killed and started.
Each time `baton status` gave the right exit code, from a folder without the amendments as from one with them.
