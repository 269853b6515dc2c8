# Scripted tests of a replica and a server

**The problem.** A replica could take fetched blocks without checking their certificates, or restore the wrong lock after a crash,
and every test passed. The simulator's liars never challenged some checks, and their forgeries were often wrong in two ways, so that
one check hid another. The simulator's regression seeds were no guard either: any change of format sends a seed down another path.

## Options

| | for | against |
| --- | --- | --- |
| more liars in the simulator | they meet faults that nobody thought of | a rare state, such as a restart after a second lock, is reached only by luck |
| scripts in a text format, as etcd has | they read well | a parser to write and learn, and no loop over forgeries |
| **scripts in Rust, against real replicas** | one forgery at a time, in a few lines; 219 of them run in about a second | they find only what someone thought to ask |

The first two were weighed and not built. The harness is in `crates/group/tests/scripts/harness`. It runs some seats of a group and
plays the rest with their keys. In every story it also demands that a vote is logged before it is signed, that no seat signs twice in
one slot, and that no honest replica sends a proof which another would refuse.

## Finding what the scripts missed

cargo-mutants changes operators and whole function bodies, but a missing check is usually a deleted statement or a dropped clause.
So once, with a throwaway tool, every statement, condition, clause and `min` or `max` of `group` and of the server's node was given a
run-time switch: 1,113 switches in one build, which needs no compiling for each. The run was stopped in the server's last files. Among those that
survived the first 155 scripts were these, which now have tests:

- A polka for one block vouched for the unseen commands of another.
- A parcel that came again while its stream was half consumed was queued twice.
- A proposal that had not been synced allowed the next height's to go without a sync.
- One liar could draw a replica to any round, provided that its seat was not the lowest.

The last shows a trap: at f = 1, with the liar always in seat 0, several wrong formulas give the right answer. The scripts now vary the seat, and some use f = 2.

## The seeds

`planted/seeds.toml` takes out fourteen fixes, from seeds 161, 608, 1245, 1356, 2346, 4861, 107240, 2069317, 5270391 and 8122025, and
names the script that must then fail. `make planted AREA=seeds` caught all fourteen. The other seeds in `bugs.md` concern the client,
the store, the server's serials or the simulator itself.

## What the scripts found

- A replica that had asked the proposer for a block with a polka set no alarm for asking its other mates, and waited for an unrelated turn.
- A mate does not check a vote that comes after the quorum, and so cannot later show its stamp. A server that loses just that sync is not
  exposed. It falls under "an old disk that nobody can expose" in `docs/promises.md`.

**A wrong guess.** The first test of an old disk took every vote in the server's name for a new one. A restarted server also passes on its own old
votes, which its mates send back to it, and that is harmless. The test now tells them apart by their serials.

[`mutants.md`](mutants.md) has the figures of mutation testing for `group` and the server.
