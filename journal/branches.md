# A branch counts on from its parent's tick

## The problem

A director wants to play an afternoon again, and a group that has lost more than f disks can never commit again. Neither can be met by rewinding:
a server that signs a height a second time has equivocated, and 2f+1 of them have forked. So both need a new world whose genesis is a moment of the old one.

## Where its ticks begin

| option | for | against |
| --- | --- | --- |
| Start again at tick 0, and shift every motion | servers, clients and the audit do not change | a motion that began before the branch must be restated from a rounded position, so paths shift by up to a millimetre. `Wander` hashes the tick, so every wanderer takes another path. Each export and event list needs an offset |
| **Genesis is the state at tick T** | entities are copied unchanged, and a snapshot at T is the same in both worlds | whatever took genesis for tick 0 must ask `World::first_tick` |

We chose the second, without building the first. The places that assumed tick 0 were a dozen lines, in the region's restore, the client, the recorder and the audit. The servers' store
needed none, since it already went by the tick in each checkpoint's id.

## What becomes of an open handoff

H6 gives each entity one owner at T. One that its destination has accepted is live there. Any other release is taken back, and the entity is held at its source's border. In a running world
that would break H4, since silence may hide an accept. In a branch it cannot, because nothing that the parent certifies after T counts. An entity that was released a tick ahead is still
inside its region, so it stays free. The state comes from the audit's replay, which shares no code with the servers, and each genesis is then restored by the servers' own code before anything is written.

## The same id for everyone, and its trap

Genesis depends only on certified history, so all agencies get one id. It follows that making the same branch twice gives the same world twice, and fresh disks for the second would
let honest servers sign its heights again. The guard against that is a marker beside each server's key. A copy of the keys would have left the markers behind, so the branch's folder gets a link to the keys instead.

## What the test met

`a_branch_during_a_split_has_every_entity_once_and_plays_on` cuts the links between two groups under 3,000 walkers and 12 buses with riders. Its first run failed in `baton where`, which
timed out on a bus that crosses the border twice a second while the branch was making up missed ticks. We guessed that f+1 replicas never gave the same sighting, and had the test
follow the buses by snapshots alone. A reader refused that, rightly: it hid a bug, and the guess was wrong.

Pausing the servers, or letting them lag by 2,400 ticks, did not bring it back in over 700 calls. The first version of the test did, in 6 runs of 6. The servers' answers showed that they had only just started, and a replica that is
still catching up sights nothing and vouches for no absence. A round of asking ends when all have answered, and `find` made only two, so it said "timed out" with nearly all of its timeout left.
It now asks again, with a growing pause, until its deadline (`client/src/client/search.rs`). That version then passed 6 runs of 6, and none of its 144 calls took more than four rounds.
The test asks `where` again, as its servers start, beside the snapshots. The cost is that looking for an entity in a region that is down now takes the whole timeout.

## Which members

Once members could change, the first attempt took the newest edition that the maker knew. That depends on which amendments lie in the maker's folder, so two agencies would have got two ids.
The edition now comes from the certified headers at the tick.

## The finer rules at format 10

The branch has its own id, and its file names its parent and the tick. Its ticks and its exercise time count on from there.
Every entity is in it once, under its id, with its plan, its riders and its count of handoffs, and closed regions are still closed.
An entity that was crossing is its destination's if that had accepted it, and otherwise waits at the border and asks again.
One that is [set aside](../lab/spec/region.md#2-batches) still waits for its id.
Its members are those of that tick. But no retired key gets its seats back: if the folder or the recording shows that one of those servers has been retired since, the branch
has the members of the first amendment after which none is left, and says so. A steward that has no seat is replaced.
The same goes for an agency's key that has been changed since, and for an agency that has been expelled. A retired key in a `--card` is passed over, and so is one that a forebear has retired or replaced.
An agency's key that was changed in another branch with the same folder of keys is replaced too, unless this very branch has been made there before.
So is a server whose seats went to another of its agency's there. Any other that was retired there is warned of.
An agency that has not heard of that change needs a copy of the file `keys/changed-…` that the command names. Servers have their newest addresses.
Commands that were still under way are not in it, and every agency's budgets start full.

Each agency runs the same command on its own recording or on another's, and compares the id with the others. `baton check` fails for a branch that was made elsewhere, or from a `--world` that does not pass it. Recordings that cover the tick give the same id,
wherever they begin, if their readers know of the same retirements (`baton amend status` sees to that). The new folder gets a link to the keys of `--world`. Stop the parent's servers first, since both use the same addresses.

[`baton inject`](../docs/injects.md) in the new folder plays again the rows that had not applied by that tick. If the player had not seen a row's answer, the branch takes it from the recording.
Cues that were given before that tick was due are passed on, and later ones are not.

To play one moment a second time, give another `--name`: the same branch cannot have new disks twice.

A branch is also the way out when a group has lost more than f disks for good. An agency that has lost its keys too moves its old card away and runs `baton enrol` again, with
as many servers as the world lists for it, retired ones included, and everyone adds `--card` with its new card.
That agency alone also adds `--keys-lost`, since it can no longer check the parent: it must compare the parent's id with the others first. If an amendment has given it its new key, it adds that id as `--parent` in place of the card. A card cannot give your own agency keys that it has not enrolled. If the audit has found a breach, branch before it.
