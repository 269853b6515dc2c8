# Senders pay by the field, in lanes

**The problem.** Each peer had one token bucket, charged by a frame's size after the frame had been handled. A review sent
16 MiB that held 838,000 empty batches. They were decoded and hashed, and only then ignored. An honest server went from 3% to
98% of a core, and one such frame could get an honest leader deposed. A peer that was over its share also lost its votes, so an
agency that made an honest server relay its commands could have that server ignored.

**The options.** Only the last of each list was built.

*How to know the cost.*

1. Time it. That is exact, but a seed would no longer replay, and a server that is short of CPU would blame its peers.
2. Charge for bytes at the worst rate. A stampede's honest batches would then use up their lane many times over.
3. **Count the decoder's reads**, at 50 ns each, and stop at a limit. Borsh reads one field at a time, so this needs no code for each type.

*How to keep one large message from holding up votes.* Charging afterwards does not help with that.

1. Decode on another thread. Messages could then overtake each other, and freeing the junk would still take the voting thread's time.
2. Lower the size limits until the worst case is short. A border's batch alone may be 2 MiB.
3. **Hash first, and decode only what a certificate names.** Hashing is cheap whatever the bytes are.

*Whose messages to drop.*

1. One bucket with a reserve for votes. A single honest chunk can take a bucket far into debt, reserve and all.
2. **A bucket for each kind of traffic.** The price is that a liar gets the sum of them.

**Shares are for an agency.** Its servers divide them, or an agency with many servers nearby would have a share for each. They
do not draw on one bucket, since one lying server could then silence its honest siblings in other groups.

**What is not charged.** A message that brings a new certified batch or block is free. It can be brought only once, and we would
have done the work whoever brought it.

The attacks' figures, before and after, are in [`../docs/limits.md`](../docs/limits.md).

## Why one agency cannot stop a group, at format 10

Tendermint decides every height if three things come true: messages between honest replicas arrive, timeouts
grow, and **honest replicas accept an honest leader's proposal**. The third depends on Baton's own code. This page argues
that it holds whatever up to f liars did earlier, and in bounded memory. It is the first half of
[promise P7](../docs/promises.md); [`limits.md`](../docs/limits.md) has what an agency can still cost. [Leaders](accounts.md)
argues that a group also gets rid of a bad leader.

[`architecture.md`](../docs/design/architecture.md#follow-one-vote) shows how a block is proposed and voted on. Paths begin in [`crates/`](../crates).

### Every height ends

[`tendermint.md`](consensus-library.md) lists where Baton departs from the paper, so the paper's proof of progress does not carry over as it is. This one holds for any f and any
distances. Say that from some time on, whatever an honest replica sends or repeats reaches the others within D.

1. **No round is left without a quorum.** Take the honest replica that is furthest on. It repeats the votes of its last two rounds, and those bring its mates after it:
   - It may have seen 2f+1 precommits in the round before, or a polka. That shows f+1 seats, which draws every mate that far, and they then end that round as it did.
   - It may have leapt. Beyond round 2, some honest mate got as far without leaping, and the first case applies to that one.
   - Rounds 1 and 2 can be entered early, with nothing to show. But such a replica has cast both its votes in the round before. Another leaps out of that round only with f+1 seats' votes
     in the very next, which draw all its mates too. So either all follow, or all 2f+1 vote in the round before and its timeouts end it.
2. **Timeouts outgrow every difference between replicas.** From round 3 the wait for prevotes grows by 25 ms a round, that for precommits by 75 ms and that for a proposer by 125 ms, in every replica alike. From round 64 they go by the
   square root of the round, which has no bound either. What each has measured, and the returns that it has counted, add or take away only a bounded amount. So in the end each kind of wait, at its shortest, exceeds the longest of the kind before by several D.
   Multiples of measured times would not do that. The [waits that stay short](rate-limits.md#a-halt-for-want-of-a-vote) are in the end never for an honest replica.
3. **An honest proposer's round leaves no lock hidden.** By 1 and 2, every honest replica gets its proposal, and all their prevotes are known within a few D. One that locks does so within its wait for prevotes, and sends its polka. While a polka
   is possible, nobody leaves before its wait for precommits has passed, or it has every honest precommit, with the polka and block of any lock. So the next proposer knows of every lock, and has had time to fetch its block from the replica that is locked.
4. **The next honest proposer is accepted.** It repeats the block of the latest polka that it can, and sends that polka along. No honest replica has a later lock, so all 2f+1 prevote it. [Lone locks](one-vote.md) have their own argument.
5. **Two honest proposers do follow each other.** Every lap gives each seat one round, and f liars cannot separate 2f+1 honest seats. After the first lap no seat is passed over for a lie, a handover or a request to rejoin.
   A checked block that waits for its time is given up like any other, unless that time is near.

#### A halt for want of a vote

With one seat missing and f liars, rounds fail however long they are. The group should go on soon after it can, so two rules keep its timeouts short (`group/src/agreement/vote_set/waiting.rs`).

**Timeouts start again when the missing seat votes.** Each seat can do that four times at a height.

**While a seat is absent, a wait that cannot help stays under a second.** A seat is *absent* if it has not voted for a lap. The wait for a proposer cannot help if it has prevoted for no block in its own round, in this lap or the last.
The wait for votes cannot help once every seat that is not absent has cast its vote. And the wait for an absent proposer grows only with the number of rounds in which it has voted late.
No rule passes over an honest replica for ever:

- Its wait for its own proposal always grows, so in the end it never prevotes for no block in its own round.
- It keeps voting, however late: if it has not for a lap, it prevotes for no block in the round from which it leaps. So if it keeps being absent, the wait for it grows without bound.
- Its mates then wait for its proposal in full, so in the end they get one in every lap.
- It is then never absent, so they wait for its votes in full.

So a group that was halted for an hour commits within 3 s, whether the missing server returns or the liar relents. Only a server that has sent late votes at this height is waited for longer,
since it may be honest and slow. `server/tests/long_halts.rs` shows that the servers' memory and work level off meanwhile.

### An honest proposal is accepted

A proposal comes with an *outline*, which names the block's inputs by their hashes. A replica votes for the block
once it holds each input and has checked its proof. Usually it already does, since clients and neighbouring regions
send their inputs to every replica. If not:

1. **It asks the proposer**, and keeps asking while the round lasts (`group/src/consensus/obtaining.rs`). Once f+1 other mates have prevoted the block it asks f of them too, so a proposer cannot keep it alone waiting.
2. **An honest proposer has everything.** It built the block from its own mempool and *inboxes*, the queues of batches from
   its neighbours. Nothing leaves those except when a block commits. A proposer that restarts has lost them, which costs one round.
3. **Commands that were asked for are always taken.** They are kept beside the proposal and never enter the mempool,
   so it does not matter how full that is (`group/src/mempool/assembly.rs`). The only limit is each agency's share of
   one block, and an honest proposer filled the block by the same rule (`group/src/mempool/room.rs`).
4. **Batches are always taken.** An inbox takes any certified batches that continue its stream, until it holds two blocks' worth.
   It takes none that it could not pass on in one stream slice, which no honest neighbour makes.
5. **The block is then valid everywhere**, since validity and execution depend only on the block and the committed state.

A block that is proposed again in a later round has a polka or is seconded, so an honest replica has checked its inputs.
The others take that block whole, without proofs, from anyone who has it.

A replica may also refuse a valid block, if it is unfair, or its leader should have handed over or is a proven liar. That is
always safe, and it cannot go on for ever. The first two are held against a valid block only in round 0. Timeouts grow with each round. And
seats are passed over only in the first lap (`group/src/watch.rs`).

If more than f members of a *neighbouring* group collude, they can show this group's replicas different streams.
A replica then drops the batches that wait in its inbox, and takes the certified ones that the proposer shows it (`group/src/mempool/inbox.rs`).

### Honest messages are not dropped

Each server limits the work that it does for each agency, and what is over that [share](traffic.md) waits. A share
lets any message through while its balance is above zero, however large, and refills with time. So every request is
answered in the end. A liar might try to make one honest server send so much that another is slow to read it. Two rules prevent that:

- **Votes have a share of their own.** Whatever else a liar makes an honest server send, that server's votes still get through.
- **Senders keep below what receivers take.** A replica passes on commands that its leader has left out, and charges
  the leader if it leaves them out again. It passes on only a small part of its share at the leader
  (`group/src/forward_limit.rs`), and has no more outstanding than the room that the leader keeps for it
  (`group/src/mempool/censorship.rs`). It does not charge the leader for a command that it could not pass on within those limits.
  One agency's commands get one part in f+1 of that rate, so f agencies cannot use it up.

A proposer may have to send every command that it names to every other replica, before they time out. So it limits the bytes that it names for each agency, over
all the regions that it leads. While more than 16 KB that mates have asked for are on their way, it names no more of that agency's. If they held their block up, the agency then rests for 16f times as long
(`group/src/forward_limit/long_lists.rs`): its long lists wait, and it gets 330/f² KB a second of short ones. A command that another replica passes on is charged to that replica's limit instead, as it arrives. The
leader can therefore still include it.

### One agency cannot fill a mate's link

A link is *sound* if it carries 2 MB of inputs a second. Quotas are each region's own, so they do not bound what an agency makes one server receive by keeping its lists from it. Three rules do, on [the link that a world needs](../docs/sizing.md#the-link).

- **A leader names only so much that a mate asks for and gets too late to vote on.** For each agency, over all the regions that it leads, that is a sound link's rate divided by 3f+1: 0.5 MB a second at f = 1 (`group/src/forward_limit.rs`).
  What a mate forwards is exempt, but only up to the rate at which an honest one would. A request for a list that the leader has not named counts for nothing.
- **A long block's inputs cross the link once.** If the group decides it while they are on their way, the replica waits for them, for up to 0.8 s at f = 1. It asks others sooner only
  if the block is still undecided a step later, and then only f of them, or if f+1 mates say that they are held up (`group/src/consensus/long_blocks.rs`).
  Once a leader has understated a block's size, all its blocks count as long. If a long wait is followed by a prompt fetch, the link was not its cause. The replica then waits
  for 0.25 s at most, until some fetch is slow (`group/src/shortcut.rs`). So a leader cannot keep a mate behind by holding inputs back.
- **A server that is behind waits for all its answers together.** Each fetch is given the time that a sound link needs for the blocks that all its regions are fetching, up to 4 s (`group/src/catch_up.rs`).

### Memory is bounded

| what a replica holds | the most that one liar and its agency can make it |
| --- | --- |
| commands from the agency's clients | `mempool_bytes`, 2 MiB by default, and one list more |
| its commands, passed on by each other member | a quarter of that, and one list more; twice as much at a leader that has proposed ahead, until the last block commits |
| commands asked for | the agency's share of one block, for one proposal of this height and one of the next |
| messages for later heights | `early_bytes`, 512 KiB by default |
| votes at this height | one of each kind in a round, from four laps of the seats before the highest round that an honest member is known to have reached, to two rounds beyond it |
| outlines and blocks at this height | those of the round before that one and later, and five more that may be proposed again or committed |

In the first two rows, a list of commands counts for three times its encoded size plus 4 KiB. That is more than the memory that it really takes.

Decoding is bounded too. A message is refused if it is longer than any honest
one of its kind (`server/src/peer_frame.rs`). A [packed](say-less.md) frame unpacks to at most 1 MiB. In a plain one, batches and whole blocks stay as bytes until a certificate has vouched for their
hash (`protocol/src/packed.rs`). The sender is charged for each field that is decoded, and a message may have only a limited number of fields.

What a committed block may cost is bounded by each agency's quotas, which [`region.md`](../lab/spec/region.md) describes.
