# A second reading of the limits

A reader who wrote none of [the limits](../docs/limits.md) asked two things of each. Can the two histories really not be told apart with at most f faults? And does the product give the honest answer?
The last column says how the answer was checked. "Read" means the code and its tests, with no run of the reader's own.

| limit | what was tried against it | verdict | the answer |
| --- | --- | --- | --- |
| [K18](bugs/K18-a-rolled-back-council-loses-a-pause.md) | Setting off the stop with f liars or ordinary faults. An entry alters its count of motions and its decision only together, so two entries that undo each other are of two logs | **Stands.** It takes more than f. The row now says that a change of the council's members hides it too. A hash chain of motions would show more, and is not built | On real processes: status exited with 1, named the holders, and asked for two changes, which ended it |
| [K68](bugs/K68-a-doubtful-disk-votes.md) | Refusing a proof that has a doubtful vote | **Stands.** A liar would then mark all its votes so. Honest mates make no such proof, but a liar can show one, and a pardon is the answer | On real processes: no old disk was convicted, and a pardon took effect in a pause |
| [M713](bugs/M713-a-late-change-of-speed-leaps.md) | A polka on which nobody has locked | **Stands only where a certificate may exist.** A quorum's precommits for nothing show that none does, so that case went back among the known issues, and [has been fixed](unlock.md) | Read. Both cases are said to be late |
| [A21](bugs/A21-an-id-that-two-entities-have.md), [K1](bugs/K1-one-command-for-two-entities.md) | Making two entities with one id by f faults | **Stand.** An arrival needs a certified release, so it takes more than f. A21's two remaining ways could be closed by a change of protocol, as its file says | Read |
| [K15](bugs/K15-a-watcher-cannot-tell-a-replay.md) | Recording the commands' seals | **Stands for a dropped command.** A replayed one looks like a reused id only because blocks keep no seal, and the row now says that. Both take more than f | Read |
| [M36](bugs/M36-reader-without-amendments.md), [K34](bugs/K34-retired-keys-mislead-an-empty-disk.md) | Leases, and waiting for an honest server | **Stand.** The world that was never amended must go on with only that quorum, and retired keys can play it | On real processes, an empty disk rejoined with `--edition` after two replacements. Its refusals were read |
| [B744](bugs/B744-a-held-up-deletion-wins.md), [B800](bugs/B800-a-slow-clock-looks-like-a-slow-link.md) | A phone's other events, and the server's own stamp | **Stand.** A constant delay is a slow clock in every event, and the server stamps only the arrival | The page was read |
| The rest of [B732](bugs/B732-a-deleted-marker-after-a-restart.md) | Asking the TAK server what is live | **Stands** for a server that repeats a marker and not its deletion, since the bridge has no other source | The page was read |
| [K21](bugs/K21-a-tool-without-tls.md) | Holding the port while the gateway is stopped | **Stands.** No code of ours runs then, and the default takes no plain token | The option's help says it |
| [K23](bugs/K23-dis-has-no-authentication.md) | Asking the kernel which user sent a packet | **Stands between machines.** On the bridge's own, Linux lists the owner of a socket that is still open. So trusting every local user is a choice, and not a proof. It is still among the known issues | The bridge's page says it |
| The rest of [G1123](bugs/G1123-a-batch-that-timed-out-undoes-the-next.md) | Taking the address or the token for the caller's id | **Stands** for a caller with no id. Two live callers can share both, and must not give up each other's calls | The page was read |
| The rest of [M832](bugs/M832-evidence-that-readers-refuse.md) | A proof that the seats held before the amendment | **Refuted in part, and fixed** ([M1261](bugs/M1261-an-amendment-overtakes-a-proof.md)). One that first reaches them afterwards does look like a forgery | In made-up time |
| The rest of [G1800](bugs/G1800-a-killed-caller-undid-the-next.md) | A sync, Windows' own locks, and a hang-up or keepalive as proof of death | **Stands for callers that share no folder.** The link delays a hang-up too, and silence is also a slow link. Windows and a power cut are choices, since a lock and a sync would tell there. **"Play for 15 s" was wrong** after an outage, and the page now says to wait for the last tick | On real processes, that tick was 33 s off after an outage of 26 s |
| [K27](bugs/K27-a-stampede-in-every-region.md) | Its arithmetic, and one peak for the whole world | **Stands for one shard,** where the same plans cost the same bytes, and its sums are right. **"In every shard at once" is a choice,** since the control plane could grant the peak to a few shards. Its file said that this would spare no server, and now gives the real price. So is the room for a second stampede, which doubles the peak | Read |

`docs/clock.md` said of changes: "None alters a tick that was already due." M713 is the exception, and the page now names it.
