# Older ways in which Baton failed, at 066d6f8d

A reader gathered these from the journal, the documents and the tests. [The list of bugs](bugs-at-format-10.md#older-faults) says what has become of each.

Everything here was **read. Nothing was built or run.** "Code read" marks the few rows that were also checked in the source; the rest rely on the journal and the documents.

- **Id.** A journal id, such as M501, also names its file in `journal/bugs/`. K ids are new. **R** marks what the README lists.
- **Promise.** Numbers are those of `docs/promise-list.md`. "Stated" means that a document admits the behaviour. ">f" means that it takes more than f faults in a group.
- **Test.** "xfail" is a test that is expected to fail; there are 18, all in Rust. "Pins" is a passing test that asserts or accepts the behaviour. "None" means that the source names none.
- **Fix.** "Untried" means written down, but not built.
- **The CI note** came with [the work that did not land](unlanded.md).

## A. Lost data or a wrong answer

No recorded run of this code has lost an acknowledged command or doubled an entity within f faults.

| id | what happens | promise | source | test | fix |
| --- | --- | --- | --- | --- | --- |
| A21 **R** | Colluders make one id live in two regions. A command or search reaches the forgery, even for a client that followed the entity, or a watch misses the real one (G162, A64). Only the part in class F is proven unfixable. | 15, 23, 24, 65; >f | A21 | xfail for the watch only | untried: refuse when a search sees both; keep neighbours' releases |
| K1 | With a forged id, one command can apply to both entities, if the last region cannot be read, or the command was under way in format 8. | 12, 65; >f, stated | docs/limits.md; A21, last part; G400 | none | none |
| K2 | A new client dials only its own regions' groups. A wholly retired group that still answers misleads it, though honest servers are in reach. The limit was widened when the fix was reverted (b73dde21). | 49, 51 | M36, last part | none | built and reverted; a check of the lease is untried |
| K3 | History beyond `keep_ticks` is not backfilled. Replacing three disks by the book loses ticks that a late recorder needs. | 35 | journal/history-budget.md; docs/operating.md | none | none |
| K4 | A recorder that is down for longer than the servers' history, 1 GiB by default, loses ticks for good. The promise was reworded to allow the gap. | 55 as first worded | M160; journal/recordings-in-parts.md | pins | untried: index old segments in the background, for a larger default |
| K5 | Rot on a disk is noticed only when read, or at a start. If no mate has the block, no older block is fetched either. | 27; stated | docs/limits.md | none | none |
| K6 | The rule that keeps a trusted disk from proposing twice misses a world's first block, and an old disk that ends in a pause. In the model, such a proposal halts the group. | 36 | journal/one-vote.md, "Not covered" | none | none |
| K7 | An upgrade undoes a change of the clock that only late disks hold. An early date in the founding shifts the times of the last ticks. | 42, 43 | journal/upgrade.md | none | none |
| K8 | Two stray quotation marks still swallow a faulty row of an event list in silence. The name `007` is written so that a spreadsheet shows 7. | 53 | G104; T44 | none | none |
| K9 | A cue is judged by a wrong machine clock, if no player has run there. | 53, 59 | M161 | none | none |
| K10 | Whoever hands over a recording can leave out the newest schedule, so that exports give wrong wall times. | 57; stated | M17 | none | none |
| K11 | The audit calls an acknowledgement past a recording's end lost, and not uncheckable, if the command had a final answer before. | 56; >f | R135 | none | none |
| K12 | `baton clock pause` names a final tick, yet one liar can move it by two blocks if a mate has restarted or does not answer. A snapshot or branch of the named tick then lacks the last ticks. | 41; stated | docs/clock.md; O51 | none | none |
| K13 | A running world is called interrupted, though regions commit, if the furthest region halts and no other passes it within `outage_s`. | 15, 29, 45 | M261, "Cost" | none | none |
| K14 | `custody`, `export` and `branch` follow one of two joined recordings, and do not notice that the other holds a fork. Only `audit` compares them. | 57, 58; >f | A450 | none | none |
| K15 | A passive audit does not fail a command that was replayed in a later tick, and cannot see one that was lost or made up. | 56; stated | docs/recordings.md | none | none |
| K16 | An entity that was retired elsewhere is still shown under a stale region. Density can count a crossing entity twice, and the count in `Status` leaves it out. | 24, 26; stated | G130; docs/gateway.md | none | none |
| K17 | A sample for TAK still crowds engines out with their own agency's named cars, unless priorities are set. | stated | G232 | pins | none |
| K18 | With all four of the council's disks and counters rolled back, a confirmed pause was lost, though another group held it. | 42; >f | journal/council.md | by hand | none |
| K19 | Two cases of changed rosters were never tried: history lost when every holder jumps to a checkpoint in turn, and a forged checkpoint at or above a new block's parent. | 27, 51 | M7; M42 | none | none |
| K100 | After three lost disks of four and `trust-disk`, acknowledged blocks can be lost while every server says `ok`. | 10, 39; >f, stated | docs/operating.md | none | none |

## B. Security

| id | what happens | promise | source | test | fix |
| --- | --- | --- | --- | --- | --- |
| M501 **R** | A region that waits for a newcomer adopts no later amendment for five minutes. A retired or expelled key still commands there through a liar, and the new key cannot. The README does not mention expulsion. | 74, 75 | M501 | 2 xfail; none for expulsion | untried: adopt the agencies' terms apart from the seats |
| A23 **R** | A stranger's flood keeps new links down where the kernel refuses the socket filter, as with the shipped service, or with over 1,360 members. Code read: `deploy/` has no firewall rule. | 30 | A23 | xfail | untried: ship the rule |
| K20 | `baton branch --keys-lost` believes the amendments of the parent that it then leaves unchecked. A forged parent can rekey our name to our own key, and the branch then passes `baton check`. Code read. | 52 | journal/changed-tests-accounts.md; M536; crates/baton/src/commands/branch.rs:117 | none | none |
| K21 | A tool that is set up for `http://` gives its lasting token to whoever has the port. An old link runs an impostor's page, which may ask for a token. | 66 | journal/gateway-tls.md; G34 | none | untried: a Unix socket, or systemd holds the port |
| K22 | A gateway does not cap connections that have shown a token. Tokens never expire. A metrics port has no password, and answers one request at a time. | 32; stated | docs/limits.md | none | none |
| K23 | Whoever reaches a DIS bridge's port makes and moves the agency's entities. The process that parses those packets holds the agency's key. | 18; stated | docs/bridges.md; journal/bridges.md | none | none |
| K24 | One hostile agency can jam an upgrade's founding, if the others do not compare ids. The only way out is a branch. | 44, 63 | journal/upgrade.md | none | none |
| K25 | A client does not limit what it reads, so one lying replica takes a whole core and 127 MB of it. A liar can also keep a reader's stream behind for 8 to 30 s. | 63; stated in part | docs/limits.md; G7; R20 | measured | none |
| K26 | Whoever copies a knock from the wire can have that agency left out during a flood. | 30 | A23 | none | none |
| K27 | Within the default quotas, one agency can cause a stampede in every region at once, and put honest servers behind. From f = 2, several agencies' shares can fill a server's one thread. | 63, 64; stated | docs/limits.md | measured in part | none |
| K28 | The shipped gateway service cannot save amendments. After a restart it is open to retired keys, or cut off for good once the first servers are gone. | 49, 51; stated | docs/limits.md; docs/amending.md | none | none |
| K29 | While the council sits and every region is halted, one liar that holds newer commits can dole them out, and so have the outage played. | 45 | M261, "Cost" | none | none |
| K30 | A liar and one honest server with a fast clock, or one that missed a pause, can make the clock leap. A liar can also backdate a leap by 5 s. | 40, 43; stated in part | docs/clock.md; journal/one-vote.md; M241 | none | none |
| K31 | A spare's leaked key cannot be retired. | 51; stated | docs/amending.md; T28 | none | none |
| K32 | A true conviction for a false block is forgotten when an accuser leaves, so that liar may lead again. | 61 | C33; docs/operating.md | none | none |
| K33 | A server that is given seats in many patches does more work for one agency than its quotas say. What an agency can cost a council seat grows with the world. | 63; stated | docs/members.md; M240 | none | none |
| K34 | An empty disk cannot tell that a council or group was replaced. A quorum of retired keys can make it vote twice. | 33, 51 | journal/clock-model.md | pins, in the model | none |
| K35 | Recordings and exports that were made readable by others before the fix stay so. The map's and Python's dependencies were never checked for advisories. | 67 | M164; docs/limits.md | none | none |

## C. Crash, hang or halt

| id | what happens | promise | source | test | fix |
| --- | --- | --- | --- | --- | --- |
| O30 **R** | After a power cut or a clean reboot of all, a group of four halts if one disk comes back old. | 30 | O30 | xfail | none |
| K40 | By default, a power cut or a clean reboot while one mate is dead or has an empty disk halts the group until operators act. So does an upgrade with one server missing. It came with the fix of C2. | 29, 30, 31; stated | docs/limits.md; journal/old-disks.md; journal/upgrade.md | pins | `--second-store` avoids it, but is not the default |
| O83 | A group of seven stood for 10 s under two liars, on busy cores. It is not traced, and has no file in this commit. | 29, 61, 63 | the CI note | none here | none |
| K41 | If a leader of four proposes two blocks just as a mate's disk is lost or doubted, the group stays halted even once the liar is mended. A reboot is enough to cause doubt. | 30, 63; stated | docs/limits.md; journal/one-vote-model.md | none | with two votes it would go on |
| K42 | In the storms after sieges at f = 2, groups stood for 25 s or more. It was not looked into, and no check bounds it. | 30 | journal/outside-runs.md, "The outsider with f = 2" | none | none |
| K43 | 20 s after the healing, a council that had just moved, with exactly a quorum alive, had not enacted a bill. It happened twice, and the cause was not found. | 48 | journal/breaking-shared-chains.md | seed 20003000000000010 | none |
| K44 | With four or five agencies the council is one group. Two dead servers there stop every change of the clock, and after ten minutes every sound region. Three promises were reworded for this. | 29, 30, 45 as first worded | journal/council.md | pins | none |
| R30 **R** | On an undeclared small link, an agency keeps an honest server behind, or has it deposed (L9, R9). With f liars the group halts until it has caught up (L61), which the README does not say. | 30, 62, 63 | R30; L61 | 4 xfail | untried: fetch from several mates |
| O31 **R** | Commands miss an entity that circles a corner, or is often refused, for a minute or more. It also happened to a vehicle that turned round, with blocks only four ticks late. | 16 | O31; journal/chase.md | 2 xfail | built and reverted; its 19 failing seeds were not traced |
| G176 **R** | A client or recorder never gets a region whose checkpoint takes too long on its link. | 19, 55 | G176 | xfail; none for the gateway | untried: clients claim checkpoints; time out only on silence |
| K45 | A command waits for a halted region that has its copy, though the entity is in a sound one. After `keep_ticks` its outcome stays unknown for good. | 16; stated | docs/limits.md; journal/one-copy.md | pins | untried: the destination shows the release |
| K46 | At 8 million entities, a gateway had not loaded the running world after 135 s. The cause was not found. | the brief's scale | journal/mirror.md | none | untried: several reading clients |
| K47 | A gateway that runs out of memory ends, and any viewer can make it load the whole world. A cgroup's limit is ignored. | 32; stated | G262; docs/gateway.md | none | none |
| K48 | In a pause, no region's seat can change, no lost disk rejoin, and no doubt end. | 33, 48; stated | journal/council-amendments.md | pins | untried: blocks with no tick |
| K49 | Short of CPU, a crew stalls for 5.5 s against a bound of 3, and each tick gets dearer. One starved stampede on a busy machine never healed. | 61; the brief | journal/short-of-cpu.md; journal/bad-days.md | scenarios/starved.toml | none |
| K50 | A client with a backlog answered nothing for 15 s, on a very busy machine. The cause was not found. | 16 | journal/one-copy.md | none | none |
| K51 | One halted region blocks its share of every agency's new keys and removals, all over the world. Freeing a long-retired key needs every region. | 16; stated | docs/reports.md; journal/keys.md | none | none |
| K52 | A neighbour that never acknowledges its stream has that border held for good, and entities stay frozen, though no fork is proven. | 8; >f, stated | docs/operating.md; A6 | none | none |
| K53 | If the council's only group is 30 s fast, every change of the clock is refused as late. | 44; >f | journal/council.md | by hand | none |
| K54 | A server whose main thread hangs keeps its links for a minute, and a handshake with a busy one can time out. That fix was never attacked. | 30 | R400 | none | none |
| K55 | A player that dies with a row under way, and stays down for longer than history is kept, reports it as unknown and never plays it, unless it is given a recording. | 53; stated | docs/injects.md | by hand | none |

## D. Other broken promises

| id | what happens | promise | source | test | fix |
| --- | --- | --- | --- | --- | --- |
| L561 **R** | From f = 2, two liars in neighbouring seats keep the lead: 1,194 ticks of 1,200. | 61 | L561 | xfail | untried: after a failed heir, name only the successor |
| L531 **R** | A liar drives the lead to the mate that alone has its commands, which adds 0.25 s. | 62 | L531 | xfail | none |
| L404 **R** | A pause during a merge leaves some regions short of it. | 41 | L404 | xfail | untried: a block that regions sit out |
| O70 **R** | Council clocks that are set back put the world ahead for good, with no signature. The release did not do that. | 40, 43 | O70 | xfail | none |
| O71 **R** | With two convicts in a group of four, a proven liar leads when an heir fails. | 61 | O71 | xfail | none, but the cause is named |
| G303 **R** | On a tiny budget, a backlog for crossing entities drains too slowly. Older seeds 2834, 20833 and 4087 look alike. | 64 | G303; journal/planning-liars.md | xfail | O31's reverted fix passed its seeds |
| K60 | field-stampede is still worse than the release. Its p99 is 466 to 502 ms, against 321 to 387 and a bound of 220. Bystanders lag by 207 to 256, against 150. | 61; the brief | the CI note; docs/performance.md; journal/stampedes.md | scenario | none |
| K61 | One border at 120,000 a second can fall into a slow state, with a p99 of 4.6 s. | the scenario's bound | journal/stampedes.md | scenario | untried: a cheaper hold; a thread for packing |
| K62 | The whole exercise, and real links, have never run on this code. Older code had a stampede p99 of 10 s, and 11,213 untraced changes of leader. No recorder has run beside a world of over 2 million entities. | the brief's scale | docs/performance.md; journal/recordings-in-parts.md | none | none |
| K63 | The lead moves in calm worlds on real servers, up to nine times in a run, and that was not traced. It also moved in seed 800021089. Moving a region failed four rounds. | 62 | journal/accounts.md; journal/one-vote.md; journal/consortium.md | none | none |
| K64 | A seat is not taken for an heir if the block that names it commits in a later round, so a liar may get the lead back. It was never played. | 61 | journal/changed-tests-accounts.md | none | none |
| A22 | Guests keep their host's vehicle out until the host sets them down. | 64; stated | A22 | pins | none |
| K65 | field, evacuation, field-far, field-f2, field-rogue, field-feeds and starved miss bounds. siege once stalled for 862 ms against 400, which was not traced. | the scenarios' bounds | journal/one-tick.md; journal/reports.md; journal/cost-of-the-fixes.md | `make bench` | some savings are untried |
| K66 | The list of promises says "holds" for 16, 19, 40, 41 and 55, which O31, G176, O70 and L404 break. M501 is in none of its rows. | the documents | docs/promise-list.md | none | none |
| L39 | A liar that seems distant keeps its region up to seven ticks behind. Two liars can move the lead every 1.5 s (L21), which was closed by rewording the promise. | 61; 62 as first worded | L39; L21; journal/changed-tests-accounts.md | pins | none |
| G163 | A command can still miss an entity whose handoffs take over 70 ticks. | 16 | G163 | none | none |
| K67 | On a nearly full link, a client's stream fell 11 to 19 s behind. A route that grows by 40 ms all but stops bulk for a while, and crossings with it. | 30; stated in part | R12; docs/limits.md | measured | none |
| K68 | After a power cut, an old disk votes before it has rejoined. | 34; stated | docs/promise-list.md | pins | none |
| K69 | The map cannot draw a world across the date line. | stated | docs/limits.md | none | none |
| K70 | Finds made at 89dbdb8d for which the journal shows no fix: on a new disk, small regions wait behind one large download (code read: `DOWNLOADS_BYTES_FULL` is still there); one border cannot pass 163,840 a second (code read); an export that is loaded again loses ids, motion and riders. | 33; the brief | crates/group/src/tuning.rs; crates/protocol/src/border.rs; docs/files.md | none | none |

The other finds of 89dbdb8d that were bugs have fixes in the journal, or are above. Their scripts were not run again. Shapes and fences are still missing. Starved clients' slow recovery has a related fix (S501), and no new measurement.

## E. Failing, flaky or loosened tests, and undiagnosed runs

| id | what happens | promise | source | test | fix |
| --- | --- | --- | --- | --- | --- |
| K80 | CI hung for good in test-bridges after 15 tests. Code read: this commit has 17 there, with no overall timeout, and several waits with no deadline. Whether a test or the product hung is not known. | perhaps 32 | the CI note; Makefile:93; tests/bridges/test_sumo.py:262 | that | none |
| K81 | `make planted` fails. "voting straight after a wipe", a safety rule, was not caught by 3,840 seeds, though the simulator once caught it. `make test` checks only that the bugs still fit the source. | 33, 60 unguarded | the CI note; lab/planted/simulator.toml:94; journal/simulator.md | that | none |
| C622 | It concerns shapes, which did not land, and is not in this commit. | none here | the CI note | none here | |
| K82 | In outsider seed 18702, a command ended as unknown while every region kept up. The cause was not found. Also untraced: a command in 18501, two that were not tried for minutes in 16105, and a slow gateway in witness seed 65006. | 16, 29 | journal/outside-runs.md | those seeds | none |
| K83 | Untraced simulator seeds. Commands unanswered: 3000800010007, 20003000800000008, 2000700010288 and 23000000002035. Ticks trimmed: 20002000800000018. Batches late in a merge: 30022000000001041. 10503115766 passes "probably by luck". | 8, 16, 19 | journal/one-vote.md; journal/one-vote-model.md; journal/simulator-council.md; O31 | those seeds | none |
| K84 | A planted bug that leaves siblings' locks out of compaction was not caught by the test of durability. Why was not found. | 10, 11 unguarded | journal/breaking-shared-chains.md | none | none |
| R70 | The simulator's second gap is open, so seed 3000077015006 fails on some builds. Storms were made milder for a client in peril. | 19 | R70; journal/changed-tests-accounts.md | that seed | none |
| K85 | Tests of leaders were loosened. A liar lasts two to six blocks longer, sieges and a slow clock have no bound on lag, one bound rose from 542 to 796 ms, and one test was reversed. | 61, 62 | journal/accounts.md; journal/changed-tests-accounts.md | pins | none |
| K86 | The witness now vouches for disks in O30's case, so it passes that halt. The test of exported velocities was loosened too, but 5e6d28ab tightened it again (code read). | 30 | journal/outside-runs.md | pins | none |
| K87 | Tests of commands were weakened: a gap now gives `Unknown`, a halt ends after 10 s, a chase may pause for 100 ticks, and a first command has five ticks and not three. | 16 | journal/one-copy.md; journal/changed-tests-copies.md | pins | none |
| K88 | The simulator demands less: fewer faults while a council moves, wide excuses after a fork, more time for backlogs, no bound on a council's wait for a dead newcomer, and any timeout of the roamer in a storm. | 47, 48 | journal/simulator-council.md; journal/changed-tests-simulator.md; journal/changed-tests-accounts.md | pins | none |
| K89 | The simulator runs with a second store and no history budget, and neither is the default. The witness never loses a counter beside a liar. So the default rule for doubtful disks has only scripts and a model. | 34 | journal/changed-tests-copies.md; journal/history-budget.md; journal/outside-runs.md | none | none |
| K90 | Causes that are only inferred: halts of 10 to 33 s under liars (16104, 16105); 37 s to be whole (65007); `Missed` beside its entity (18101); lost commands with mismatched programs (18607); 407 violations between two unreleased builds. | 10, 30, 56, 61 | journal/outside-runs.md | those seeds | none |
| K91 | Older failures that were never explained: a fork drill and three tests of commands; seed 3090814; a slow liar that kept the lead; 115 changes of leader in Lithgow; a status that was 15 ticks old. | various | journal/bugs.md; journal/judging-leaders.md; journal/outsider.md; journal/lithgow.md; G185 | none | none |
| K92 | The outsider's test fails on a busy machine, and the demo's needs its world to keep up. The witness can complain falsely when starved. Tests of floods are skipped without root, except in CI. | | W80; W50; W46; A23 | those | none |
| K93 | The outsider passes O71, and at f = 2 left its rule for proven liars untried. The witness excuses every client during any cut. No outside check covers 62 or 65, colluders, small links or failing syncs. | 16, 61, 62, 65 | O71; W46; journal/outside-runs.md | none | none |
| K94 | Expected failures that went with no fix: M36's was deleted, and seed 1000076008038 was moved among those on small links. One planted bug no longer has to be caught by the simulator. | 51, 62 | journal/changed-tests-copies.md; journal/simulator-council.md; journal/changed-tests-accounts.md | none | none |
| K95 | Never run: the 420 scripts of consensus and the fuzzer on shared chains, the systemd units, real TAK or QGIS, a real rollback of a volume, and checkpoints of several chunks in the simulator. | various | journal/breaking-shared-chains.md; journal/old-disks.md; docs/limits.md | none | none |

## F. Limits with a proof that no fix is possible

Earlier proofs for C2, A67 and M22 proved to claim too much, so these deserve doubt too.

| id | what happens | promise | source | test | fix |
| --- | --- | --- | --- | --- | --- |
| M36 | A quorum of retired keys misleads a reader that can reach no honest server. The proof does not cover K2. | 51 | M36 | its xfail was deleted | a check of the lease could narrow it |
| A21, bare id **R** | Colluders who held an entity can release it twice, with histories that are alike. Nor can a picture tell a forgery's exit from the real one's. | 23, 65 | A21, last part; G130 | xfail | none |
| G115 | A gateway that is cut off must say `unknown` of a region that runs. | 16 as first worded | G115 | pins | none |
| C2 | A snapshot that includes the counter looks like a machine that was only stopped. With one liar, the chain forks. | 10, 34 | C2; journal/old-disks.md | pins the fork | none |
| M22 | More than f colluders can have up to a lease of an outage played, or move a pause as far. | 41, 45 | M22; docs/clock.md | pins | none |
| K110 | More than f colluders can fork their own region, and send made-up entities to a sound neighbour. | 65 | docs/promises.md; docs/limits.md | pins | none |
| K111 | An entity that was released just before a split stays frozen until it heals. The brief asks for that. | none | docs/promises.md | pins | none |
