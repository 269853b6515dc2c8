//! One region's certified headers: each under a quorum, each on its parent, every tick once (P4).
//!
//! Readers are not sent the blocks without ticks, so heights may be left out between a parent and its child.

use std::collections::VecDeque;

use baton_protocol::*;

use crate::{
    Breach, Conviction,
    log::{Log, Site},
    push_sparingly,
};

/// What is remembered of a block.
#[derive(Clone, Copy, Default)]
pub struct Link {
    pub hash: Hash,
    pub height: Height,
    pub first_tick: Tick,
    pub last_tick: Tick,
    /// The edition of the next block.
    next_edition: EditionId,
    pub next_terms: EditionId,
    round: Round,
    /// A bit for each seat that certified it.
    signers: u32,
}

const _: () = assert!(3 * (F_MAX as u32) < u32::BITS);

impl Link {
    fn unsigned(header: &Hashed<Header>) -> Self {
        let Header { height, first_tick, last_tick, .. } = **header;
        let (hash, next_edition) = (header.hash(), header.next_edition());
        let next_terms = header.next_terms();
        Self { hash, height, first_tick, last_tick, next_edition, next_terms, ..Self::default() }
    }

    /// The commit must have been verified.
    fn signed(commit: &Commit) -> Self {
        let Certificate { round, seals, .. } = &commit.certificate;
        let signers = seals.iter().fold(0, |bits, (seat, _)| bits | 1 << seat.0);
        Self { round: *round, signers, ..Self::unsigned(&commit.header) }
    }
}

pub struct Chain {
    /// The recent blocks, oldest first. Never empty.
    links: VecDeque<Link>,
    /// Whether the chain has had a gap or a bad block. After one, the region's entities are
    /// unknown, so only its headers are checked.
    broken: bool,
    pub forks: Vec<Conviction>,
}

impl Chain {
    /// Starts after this block, or at genesis.
    pub fn new(world: &World, header: Option<&Hashed<Header>>) -> Self {
        let genesis = Link { last_tick: world.first_tick(), ..Link::default() };
        let links = [header.map_or(genesis, Link::unsigned)].into();
        Self { links, broken: false, forks: Vec::new() }
    }

    pub fn head(&self) -> Link {
        *self.links.back().expect("a chain keeps its head")
    }

    pub fn at_height(&self, height: Height) -> Option<&Link> {
        self.links.get(self.links.binary_search_by_key(&height, |link| link.height).ok()?)
    }

    pub fn at_tick(&self, tick: Tick) -> Option<&Link> {
        let link = self.links.get(self.links.partition_point(|link| link.last_tick < tick));
        link.filter(|link| link.first_tick <= tick)
    }

    /// Takes the next block's commit, and says whether its changes are to be replayed.
    pub fn extend(
        &mut self,
        world: &World,
        commit: &Commit,
        proof: Result<(), ProofError>,
        log: &mut Log,
    ) -> bool {
        let (header, head) = (&commit.header, self.head());
        let site = Site::at(header.region, header.first_tick);
        if let Err(error) = proof {
            let idled = idled_between(world, &head, header);
            let is_next = header.height == head.height.next().plus(idled);
            if is_next && !may_lead_to(head.next_edition, idled, header.edition) {
                report_false(commit, error, log);
            } else {
                report_unproven(commit, error, log);
            }
            if is_next {
                self.broken = true;
                self.links.push_back(Link::unsigned(header));
            }
            return false;
        }
        if header.height <= head.height {
            if !self.is_forked_by(world, commit, log) {
                let message = format_args!("height {} comes after {}", header.height, head.height);
                log.report(Breach::Rewind, site, message);
            }
            return false;
        }
        if let Some(kind) = misfit(world, header, &head) {
            let message = format_args!(
                "height {} (ticks {} to {}, parent {:?}) does not continue height {} (to tick {}, {:?})",
                header.height,
                header.first_tick,
                header.last_tick,
                header.parent,
                head.height,
                head.last_tick,
                head.hash,
            );
            log.report(kind, site, message);
            self.broken = true;
        }
        push_sparingly(&mut self.links, Link::signed(commit));
        !self.broken
    }

    /// Compares a verified commit with the chain's header at its height or first tick, and reports a fork if they
    /// differ.
    pub fn is_forked_by(&mut self, world: &World, commit: &Commit, log: &mut Log) -> bool {
        let (header, theirs) = (&commit.header, Link::signed(commit));
        let by_tick = || self.at_tick(header.first_tick).filter(|_| header.has_ticks());
        let ours = self.at_height(theirs.height).or_else(by_tick);
        let Some(ours) = ours.filter(|ours| ours.hash != theirs.hash) else {
            return false;
        };
        let both = if ours.round == theirs.round { ours.signers & theirs.signers } else { 0 };
        let edition = world.edition_named(header.edition).expect("the commit has been verified");
        let seats = edition.group(header.region).iter().enumerate();
        let servers = seats.filter(|(seat, _)| both >> seat & 1 == 1).map(|(_, server)| *server);
        let conviction =
            Conviction::new(world, OffenceKind::Fork, header.region, servers.collect());
        conviction.report_fork(header, log);
        if !self.forks.contains(&conviction) {
            self.forks.push(conviction);
        }
        true
    }

    pub fn forget_before(&mut self, tick: Tick) {
        while self.links.len() > 1 && self.links[0].last_tick < tick {
            self.links.pop_front();
        }
    }
}

/// How many blocks without ticks lie between the two, if the header follows the head by its ticks.
fn idled_between(world: &World, head: &Link, header: &Header) -> u32 {
    let may_idle = header.first_tick == head.last_tick.next()
        && world.edition_named(head.next_edition).is_some_and(Edition::plays_format11);
    if may_idle { header.height.since(head.height.next()) } else { 0 }
}

/// Each block without ticks may have gone on by one edition.
fn may_lead_to(from: EditionId, idled: u32, to: EditionId) -> bool {
    to >= from && u32::from(to.0 - from.0) <= idled
}

fn misfit(world: &World, header: &Header, head: &Link) -> Option<Breach> {
    // A recording may end before it has the last amendment that a region adopts.
    let next = world.edition_named(header.next_edition());
    let adopts_another =
        header.amending.adopted().zip(next).is_some_and(|(hash, next)| hash != next.hash());
    // Terms go on by one edition at a time, and never fall behind the seats.
    let (terms, idled) = (header.terms(), idled_between(world, head, header));
    let has_other_terms = !may_lead_to(head.next_terms, idled, terms)
        || terms < header.edition
        || !(terms.max(header.next_edition())..=terms.next()).contains(&header.next_terms());
    if header.height > head.height.next().plus(idled) || header.first_tick > head.last_tick.next() {
        Some(Breach::TickGap)
    } else if header.first_tick <= head.last_tick {
        Some(Breach::Rewind)
    } else if header.parent != head.hash {
        Some(Breach::BrokenParent)
    } else if !may_lead_to(head.next_edition, idled, header.edition)
        || adopts_another
        || has_other_terms
    {
        Some(Breach::WrongEdition)
    } else if !(header.first_tick..header.first_tick.plus(BLOCK_TICKS_MAX))
        .contains(&header.last_tick)
    {
        Some(Breach::MalformedBlock)
    } else {
        None
    }
}

pub fn report_unproven(commit: &Commit, error: ProofError, log: &mut Log) {
    match error {
        ProofError::UnknownEdition(edition) => {
            log.lack_edition(edition, Site::at(commit.header.region, commit.header.first_tick));
        }
        _ => report_false(commit, error, log),
    }
}

fn report_false(commit: &Commit, error: ProofError, log: &mut Log) {
    let kind = match error {
        ProofError::TooFewSigners { got: 0, .. } => Breach::MissingCertificate,
        ProofError::TooFewSigners { .. } | ProofError::RepeatedSigner => Breach::ShortCertificate,
        ProofError::UnknownEdition(_) | ProofError::Retired => Breach::WrongEdition,
        _ => Breach::FalseCertificate,
    };
    let Header { region, first_tick, height, .. } = *commit.header;
    let message = format_args!("height {height} is not certified: {error}");
    log.report(kind, Site::at(region, first_tick), message);
}
