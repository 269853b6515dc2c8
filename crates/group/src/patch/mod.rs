//! One server's replicas of the regions that share a chain.
//!
//! Every block of the chain has a part for each of them. But each replica commits its part as soon as
//! it can, and catches up by itself. So some may be ahead of others for a while. The server votes only
//! while they are *level*: a block built on a stale part would fork that region.

mod assembly;
mod blocks;
mod idling;
mod sketches;

use std::{collections::BTreeSet, sync::Arc};

pub(crate) use assembly::CrewAssembly;
use baton_protocol::{
    Certificate, Commit, EditionId, Hash, Height, RegionId, Round, Seat, ServerId, Standing, Tick,
    VoteKind,
};
use baton_region::Tip;

use crate::{
    agreement::{LoggedVotes, LoneLock},
    crew_block::{CrewBlock, CrewHeader},
    crowds::Crowds,
    effect::Fence,
    message::{Decided, Message},
    replica::{Replica, Running},
    stride::Stride,
    turn::{Turn, Weight},
};

pub(crate) struct Patch {
    /// In order of region. While seats change, a server may have only some of the siblings.
    pub replicas: Vec<Replica>,
    pub siblings: Vec<RegionId>,
    /// How far each replica has got, as a height of the chain, if we can tell.
    heights: Vec<Option<Height>>,
    /// These three are as of the last height that every replica has committed.
    next_tick: Tick,
    weight: Weight,
    allowed_ahead: bool,
    pub stride: Stride,
}

impl Patch {
    /// All must have the same siblings.
    pub fn new(mut replicas: Vec<Replica>) -> Self {
        replicas.sort_by_key(Replica::region);
        let siblings = replicas[0].siblings().to_vec();
        let (heights, next_tick, weight, allowed_ahead, stride) = Default::default();
        let mut patch =
            Self { replicas, siblings, heights, next_tick, weight, allowed_ahead, stride };
        patch.find_heights();
        patch
    }

    pub fn index_of(&self, region: RegionId) -> Option<usize> {
        match self.is_whole() {
            true => self.siblings.binary_search(&region).ok(),
            false => self.replicas.binary_search_by_key(&region, Replica::region).ok(),
        }
    }

    pub fn is_whole(&self) -> bool {
        self.replicas.len() == self.siblings.len()
    }

    /// The replicas that have a state. While there is a consensus, all have.
    pub fn running(&self) -> impl Iterator<Item = &Running> + Clone {
        self.replicas.iter().filter_map(|replica| replica.state.running.as_ref())
    }

    pub fn running_mut(&mut self) -> impl Iterator<Item = &mut Running> {
        self.replicas.iter_mut().filter_map(|replica| replica.state.running.as_mut())
    }

    /// Call it when a replica has got another state. A region that had a chain of its own before has
    /// other heights than the anchor. Its last certificate tells how they match. So does the start of
    /// an edition, which all siblings enter together.
    pub fn find_heights(&mut self) {
        let begun = |replica: &Replica| {
            let is_first = |tip: &Tip| tip.height == Height(0) || tip.amending.adopted().is_some();
            replica.tip().filter(is_first).map(|tip| tip.edition)
        };
        let anchor = &self.replicas[0];
        let with_anchor = |it: &Replica| {
            let is_level = begun(it).is_some() && begun(it) == begun(anchor);
            self.height_of(anchor).filter(|_| is_level)
        };
        let heights = self.replicas.iter().map(|it| self.height_of(it).or_else(|| with_anchor(it)));
        self.heights = heights.collect();
    }

    fn height_of(&self, replica: &Replica) -> Option<Height> {
        let chain = &replica.state.running.as_ref()?.chain;
        if replica.region() == self.siblings[0] {
            return Some(chain.height());
        }
        let (anchor, height) = chain.head().map(|head| head.certificate.place(&head.header))?;
        (anchor == self.siblings[0]).then_some(height)
    }

    /// Call it when this replica has committed a block.
    pub fn note_commit(&mut self, index: usize) {
        self.heights[index] = self.height_of(&self.replicas[index]);
    }

    /// The last height that every sibling has committed, if we have them all and can tell.
    pub fn height(&self) -> Option<Height> {
        self.heights.iter().copied().min().flatten().filter(|_| self.is_whole())
    }

    /// Whether this replica has yet to commit its part of the block at this height.
    pub fn awaits(&self, index: usize, height: Height) -> bool {
        self.heights.get(index).copied().flatten().map(Height::next) == Some(height)
    }

    /// Prepares for the height after [`Patch::height`]. Returns the tip of a replica that awaits it.
    pub fn begin_height(&mut self, turn: &Turn) -> Option<Tip> {
        let height = self.height()?;
        (0..self.replicas.len()).for_each(|source| self.pass_on_batches(turn, source));
        let waiting = self.running().zip(&self.heights).filter(|(_, at)| **at == Some(height));
        let waiting = waiting.map(|(running, _)| &running.chain);
        let tip = Tip { height, ..waiting.clone().next()?.region().tip() };
        let next_tick = waiting.map(|chain| chain.next_tick()).max()?;
        let weight = self.running().map(|it| it.chain.weight()).sum();
        let allowed_ahead = self.running().all(|it| it.chain.allowed_ahead());
        (self.next_tick, self.weight, self.allowed_ahead) = (next_tick, weight, allowed_ahead);
        Some(tip)
    }

    /// What the blocks up to this height, which every replica has committed, say of the leaders' terms.
    pub fn crowds(&self, tip: Height) -> Crowds {
        let regions = self.running().zip(&self.heights);
        Crowds::up_to(tip, regions.filter_map(|(it, height)| Some(((*height)?, it.chain.recent))))
    }

    /// Gives a replica's committed batches to the siblings that they are for. They need no proof.
    pub fn pass_on_batches(&mut self, turn: &Turn, source: usize) {
        let from = self.replicas[source].region();
        for &to in turn.me.world.neighbours(from) {
            if let Some(index) = self.index_of(to)
                && let Ok([source, destination]) = self.replicas.get_disjoint_mut([source, index])
                && let (Some(source), Some(destination)) =
                    (&source.state.running, &mut destination.state.running)
                && destination.mempool.is_sibling(from)
                && let (Some(border), Some(inbox)) =
                    (source.chain.region().border(to), destination.mempool.inbox(from))
            {
                inbox.take_from(turn.now, border);
            }
        }
    }

    /// The first tick of the next block.
    pub fn next_tick(&self) -> Tick {
        self.next_tick
    }

    /// How much work the last block was.
    pub fn weight(&self) -> Weight {
        self.weight
    }

    /// Whether the last block's builder could have proposed the next one ahead.
    pub fn allowed_ahead(&self) -> bool {
        self.allowed_ahead
    }

    /// Votes bear the anchor's id and heights, so its fence is the one that counts.
    pub fn may_vote_at(&self, height: Height) -> bool {
        self.replicas[0].state.admission.may_vote_at(height)
            && (0..self.replicas.len()).all(|index| self.awaits(index, height))
            && self.replicas.iter().all(Replica::is_fit_to_vote)
    }

    /// If our disk is only trusted, the mates whose prevotes it follows.
    pub fn guides(&self) -> Option<&BTreeSet<Seat>> {
        self.replicas[0].state.admission.guides()
    }

    /// Whether we may have proposed in this round, and lost the record. A second proposal of round 0
    /// can end a lone lock, so where there may be one, a disk that may be old makes none.
    pub fn may_have_proposed(&self, height: Height, round: Round) -> bool {
        let anchor = &self.replicas[0];
        self.logged_votes().may_have_proposed(height, round)
            || (round == Round(0)
                && anchor.standing() == Standing::Doubtful
                && LoneLock::may_exist(&anchor.me.world, anchor.edition()))
    }

    /// We begin to vote at this height.
    pub fn on_voting(&mut self, height: Height) {
        let Replica { me, state: anchor, .. } = &mut self.replicas[0];
        let logged_votes = &mut anchor.logged_votes;
        // Having just rejoined, we can have proposed nothing here.
        if !anchor.admission.is_nonce_committed {
            logged_votes.on_voting(height);
        }
        let may_be_new = logged_votes.highest() == Height(0)
            && me.world.edition().roster_since(me.region) > EditionId::FIRST;
        logged_votes.backing.forget_up_to(match anchor.admission.fence() {
            Fence::Above(fence) if !may_be_new => fence,
            // The seat's earlier votes are on another disk, or on its last holder's.
            _ => height.minus(1),
        });
        let idled = anchor.running.as_ref().map_or(height, |it| it.chain.idled());
        logged_votes.backing.on_voting(height, self.next_tick.minus(1), idled);
    }

    /// The last tick that we remember backing, and the last that we may have forgotten. Any sibling may
    /// have been an anchor before an amendment.
    pub fn backed(&self) -> (Tick, Tick) {
        let remembered = self.replicas.iter().map(|it| it.state.logged_votes.backing.remembered);
        (remembered.max().unwrap_or_default(), self.logged_votes().backing.forgotten())
    }

    pub fn logged_votes(&self) -> &LoggedVotes {
        &self.replicas[0].state.logged_votes
    }

    pub fn logged_votes_mut(&mut self) -> &mut LoggedVotes {
        &mut self.replicas[0].state.logged_votes
    }

    /// Each replica's, since each logs its own part of a lock.
    pub fn logs(&mut self) -> impl Iterator<Item = &mut LoggedVotes> {
        self.replicas.iter_mut().map(|replica| &mut replica.state.logged_votes)
    }

    /// Whether the seat has asked to rejoin, and may not vote until then.
    pub fn is_rejoining(&self, seat: Seat) -> bool {
        self.running().next().is_some_and(|anchor| anchor.mempool.rejoins.is_asking(seat))
    }

    /// Shows each region's head to its group, and asks for theirs.
    pub fn ask_for_heads(&self, turn: &mut Turn) {
        for replica in &self.replicas {
            let head = Message::Head { commit: replica.state.head(), ask: true };
            turn.outbox.send(replica.me.audience(), replica.region(), head);
        }
    }

    /// A mate seems to have committed this height of the chain.
    pub fn on_rumour(&mut self, turn: &Turn, from: ServerId, committed: Height) {
        for (replica, height) in self.replicas.iter_mut().zip(&self.heights) {
            let missed = height.map_or(1, |height| committed.since(height));
            if missed > 0 {
                let height = replica.state.height().unwrap_or_default();
                replica.on_rumour(turn.now, from, height.plus(missed));
            }
        }
    }

    /// The verified commits of this height and later ones, each with its height on the chain: those that
    /// mates have shown, and those of the replicas that are ahead.
    pub fn commits_from(&self, height: Height) -> impl Iterator<Item = (Height, &Arc<Commit>)> {
        let commits = self.replicas.iter().zip(&self.heights).flat_map(move |(replica, at)| {
            let ahead = replica.state.running.as_ref().filter(|_| *at >= Some(height));
            replica.state.catch_up.best().into_iter().chain(ahead.and_then(|it| it.chain.head()))
        });
        commits.filter_map(move |commit| {
            let (anchor, at) = commit.certificate.place(&commit.header);
            (anchor == self.siblings[0] && at >= height).then_some((at, commit))
        })
    }

    /// The block that we are locked on, put together from the replicas' logs, if it has this hash.
    pub fn locked_block(&self, value: Hash) -> Option<Arc<CrewBlock>> {
        self.logged_votes().locked().filter(|(locked, _)| *locked == value)?;
        let part = |it: &Replica| Some(it.state.logged_votes.lock.as_ref()?.0.clone());
        let block = CrewBlock::new(self.replicas.iter().map(part).collect::<Option<_>>()?);
        (block.header.hash() == value).then(|| Arc::new(block))
    }

    /// Whether this block has a part for each region, in the place after its tip.
    pub fn is_followed_by(&self, header: &CrewHeader) -> bool {
        self.running().map(|it| it.chain.next_place()).eq(header.places.iter().copied())
    }

    /// The other parts of this commit's block that we hold as locks, and have yet to commit. A liar may
    /// give each replica another part, and then fall silent. The rest are then nowhere but in locks.
    pub fn locked_with(&self, commit: &Commit) -> Vec<(usize, Decided)> {
        let decided = |(index, replica): (usize, &Replica)| {
            let (part, polka) = replica.state.logged_votes.lock.as_ref()?;
            let is_same = replica.is_followed_by(&part.header)
                && polka.vote(&part.header, VoteKind::Prevote).value == commit.vote().value;
            is_same.then(|| {
                let certificate =
                    Certificate { crew: polka.crew.clone(), ..commit.certificate.clone() };
                (index, Decided::of(part, certificate))
            })
        };
        self.replicas.iter().enumerate().filter_map(decided).collect()
    }

    /// Has all the mempools wait for the next edition's adoption, once it is due in every region. Until
    /// then they wait for its terms.
    pub fn await_adoption(&mut self, turn: &mut Turn) {
        if self.replicas[0].edition() == turn.me.world.edition().id() {
            return;
        }
        let mut is_due = true;
        self.each(turn, |it, turn| {
            is_due &= it.mempool.amendments.is_due(turn, it.chain.region().tip());
        });
        self.each(turn, |Running { mempool, chain, .. }, turn| match is_due {
            true => mempool.amendments.begin(turn, chain.region().tip()),
            false => mempool.amendments.await_terms(turn, chain.region().tip()),
        });
    }

    /// Stops waiting for newcomers, since an honest mate has. A restart makes us begin that wait again.
    pub fn second_adoption(&mut self, turn: &mut Turn, amendment: Hash) {
        for Running { mempool, .. } in self.running_mut() {
            if mempool.amendments.seconded.replace(amendment) != Some(amendment) {
                turn.timer.wake_soon();
            }
        }
    }

    /// Calls each replica that has a state, with a turn of its own.
    fn each(&mut self, turn: &mut Turn, mut call: impl FnMut(&mut Running, &mut Turn)) {
        for Replica { me, state, .. } in &mut self.replicas {
            state.running.iter_mut().for_each(|it| turn.lend_to(me, |turn| call(it, turn)));
        }
    }
}
