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
