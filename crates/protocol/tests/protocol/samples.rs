//! Valid values for the tests to spoil. They are signed here by hand, with quorums written out, so
//! that a mistake in the crate cannot be made on both sides of a test.

use std::{fmt::Debug, sync::Arc};

use baton_protocol::{testing::Fixture, *};
use borsh::{BorshDeserialize, BorshSerialize};

pub type Change<T> = fn(&mut T);

/// The region whose group signs. Its seats are not its servers' ids: seat n is server n + 1.
pub const REGION: RegionId = RegionId(1);

/// Three regions in a row. The middle one has a group of its own, and the others share one.
pub fn fixture(f: u8) -> Fixture {
    let size = 3 * f + 1;
    let (server_key, agency_key) = ([50; 32], [150; 32]);
    let [server_key, agency_key] = [server_key, agency_key].map(SecretKey::from_seed);
    let add_a_member = |charter: &mut Charter| {
        let (name, key) = ("last".into(), agency_key.public());
        charter.agencies.push(Agency { name, key, ..charter.agencies[0].clone() });
        let (agency, key) = (AgencyId(size.into()), server_key.public());
        charter.servers.push(Server { agency, key, ..charter.servers[0].clone() });
        charter.regions[REGION.index()].servers = (1..=size.into()).map(ServerId).collect();
    };
    let mut fixture = Fixture::with(3, 1, f, |_, _| Vec::new(), add_a_member);
    fixture.server_keys.push(server_key);
    fixture.agency_keys.push(agency_key);
    fixture
}

pub fn verifier(fixture: &Fixture) -> Verifier {
    Verifier::new(fixture.world.clone())
}

/// No field but the edition has its default value.
pub fn header() -> Header {
    Header {
        edition: EditionId::FIRST,
        region: REGION,
        height: Height(7),
        parent: Hash([1; 32]),
        leader: Seat(2),
        first_tick: Tick(20),
        last_tick: Tick(22),
        inputs: Hash([2; 32]),
        changes: Hash([3; 32]),
        streams: Hash([4; 32]),
        checkpoint: CheckpointId::of(Height(3), Tick(9), b"state"),
        amending: Amending::No,
        index: None,
    }
}

pub fn vote_on(header: &Header, round: u32, kind: VoteKind) -> Vote {
    let (region, height, round) = (header.region, header.height, Round(round));
    Vote { edition: header.edition, region, height, round, kind, value: Some(header.hash()) }
}

/// A seal that has a path, as nearly all real ones do.
pub fn seal(fixture: &Fixture, key: &SecretKey, sequence: u64, leaf: Hash) -> Seal {
    Seal::all(key, fixture.world.id(), sequence, &[leaf, Hash([9; 32])]).remove(0)
}

pub fn seals(fixture: &Fixture, vote: Vote, seats: &[u8]) -> Vec<(Seat, Seal)> {
    seats.iter().map(|seat| (Seat(*seat), signed(fixture, *seat, vote).seal)).collect()
}

pub fn signed(fixture: &Fixture, seat: u8, vote: Vote) -> SignedVote {
    let server = fixture.world.edition().group(vote.region)[usize::from(seat)];
    let seal = seal(fixture, &fixture.server_keys[server.index()], 5, vote.hash());
    SignedVote { vote, seat: Seat(seat), seal }
}

pub fn commit_by(fixture: &Fixture, header: Header, round: u32, seats: &[u8]) -> Commit {
    let seals = seals(fixture, vote_on(&header, round, VoteKind::Precommit), seats);
    Commit { header: Hashed::new(header), certificate: Certificate::new(Round(round), seals) }
}

/// For a world with f = 1.
pub fn commit(fixture: &Fixture, header: Header) -> Arc<Commit> {
    Arc::new(commit_by(fixture, header, 2, &[0, 1, 3]))
}

pub fn entity() -> Entity {
    let (from, velocity) = (Point { x: 1_000, y: 2_000 }, Velocity { x: 40, y: -60 });
    Entity {
        id: EntityId::new(REGION, 4),
        born: Tick(2),
        hops: 3,
        speed: 80,
        plan: Plan::Coast(velocity),
        motion: Motion { from, velocity, since: Tick(10), until: Tick(30), leg: 1 },
        status: Status::Aboard(EntityId(6)),
        attributes: Attributes::from(&b"cargo"[..]),
        ..Entity::still(Kind::Vehicle, AgencyId(2), from)
    }
}

pub fn release() -> Release {
    let dedup_counters = vec![DedupCounter { client: ClientId(3), number: 4, expires: Tick(50) }];
    let traveller = Resident { entity: entity(), dedup_counters, marks: None };
    let mut rider = traveller.clone();
    rider.entity.id.0 += 1;
    Release { traveller, riders: vec![rider] }
}

pub fn batch(tick: u32) -> Batch {
    let verdicts = vec![Verdict::Refuse(Refusal::Full)];
    Batch {
        tick: Tick(tick),
        consumed: 2,
        verdicts,
        releases: vec![release()],
        claims: vec![(AgencyId(1), 9)],
    }
}

pub fn commands() -> Commands {
    let order = Order::Entity(EntityId(8), Action::Retire);
    let (valid_from, valid_until) = (Tick(5), Tick(90));
    let list = vec![Command { number: 3, after: Some(2), valid_from, valid_until, order }];
    Commands { region: REGION, agency: AgencyId(2), client: ClientId(11), tick: Tick(6), list }
}

pub fn changed<T: Clone>(value: &T, change: impl FnOnce(&mut T)) -> T {
    let mut value = value.clone();
    change(&mut value);
    value
}

/// Each value whose encoding differs from this one's in the lowest bit of one byte.
pub fn near_misses<T>(value: &T) -> Vec<T>
where
    T: BorshSerialize + BorshDeserialize + PartialEq + Debug,
{
    let bytes = encode(value);
    assert_eq!(decode::<T>(&bytes).unwrap(), *value, "a field is not encoded");
    let flipped = |place: usize| decode(&changed(&bytes, |bytes| bytes[place] ^= 1)).ok();
    let misses: Vec<T> = (0..bytes.len()).filter_map(flipped).collect();
    assert!(misses.len() > bytes.len() / 2);
    misses
}
