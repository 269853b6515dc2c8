//! Drafts, takeovers and claims in any order. What is enacted must be what its signers were shown.

use std::collections::BTreeSet;

use baton_protocol::{testing::Fixture, *};
use baton_setup::Draft;
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IteratorRandom};

use crate::{Change, Conditions, NewServer, open_petitions, review, why_void};

/// Four agencies, each with one server in all four regions. Keys are found by their public halves, since rival
/// drafts give the same ids to different ones.
struct Town {
    fixture: Fixture,
    keys: Vec<SecretKey>,
}

impl Town {
    fn new() -> Self {
        let fixture = Fixture::grid(2, 2, 1);
        Self { keys: [&fixture.agency_keys[..], &fixture.server_keys].concat(), fixture }
    }

    fn edition(&self) -> &Edition {
        self.fixture.world.edition()
    }

    fn new_server(&mut self) -> NewServer {
        let key = SecretKey::from_seed(Hash::of(Domain::Amendment, &(self.keys.len() as u64)).0);
        self.keys.push(key.clone());
        NewServer { key: key.public(), address: format!("host-{}:1", self.keys.len()) }
    }

    fn admission(&mut self) -> Change {
        let (name, key) = (format!("guest-{}", self.keys.len()), self.new_server().key);
        Change::Admit(Agency { name, key, quotas: Quotas::DEFAULT }, vec![self.new_server()])
    }

    fn replacement(&mut self, server: ServerId, is_urgent: bool) -> Change {
        Change::Replace { servers: vec![(server, self.new_server())], is_urgent }
    }

    /// `None` if it is refused.
    fn draft(&self, change: &Change) -> Option<Draft> {
        let (world, edition) = (&self.fixture.world, self.edition());
        let (then, successors) = (edition.as_promised(1, |_| true), edition.successors());
        let sound = then.active_servers().filter(|it| !successors.contains(it)).collect();
        let draft = change.draft(world, &Conditions { sound, entities: vec![1; 4] }).ok()?;
        review(world, &draft).is_ok().then_some(draft)
    }

    fn learn(&mut self, bill: Bill) -> Result<(), AmendmentError> {
        Verifier::new(self.fixture.world.clone()).learn(self.fixture.enact(bill))?;
        let key = |public| self.keys.iter().find(|it| it.public() == public).unwrap().clone();
        let edition = self.fixture.world.edition();
        self.fixture.agency_keys = edition.agencies().iter().map(|it| key(it.key)).collect();
        self.fixture.server_keys = edition.servers().iter().map(|it| key(it.key)).collect();
        Ok(())
    }

    /// All members sign it, and the council asks what it asks of any bill.
    fn submit(&mut self, step: &Amendment) -> Result<(), AmendmentError> {
        let (world, members) = (&self.fixture.world, self.edition().members());
        let seal = |it: AgencyId| (it, step.seal(world, &self.fixture.agency_keys[it.index()]));
        let seals = members.map(seal).collect();
        let bill = Bill { seals, ..self.fixture.bill(step.upon(self.edition()), &[]) };
        bill.amendment.check_is_as_shown(world)?;
        self.learn(bill)
    }

    fn make(&mut self, change: &Change) {
        self.submit(&self.draft(change).unwrap().amendment).unwrap();
    }

    fn add_standby(&mut self, agency: AgencyId) -> ServerId {
        let change = Change::AddServer(agency, self.new_server());
        self.make(&change);
        self.edition().server_ids().last().unwrap()
    }

    fn take_over(&mut self, subject: ServerId, standby: ServerId) -> Result<(), AmendmentError> {
        let (edition, keys) = (self.edition(), &self.fixture.server_keys);
        let word = |it: ServerId| (it, Absence::signed(edition, subject, 0, &keys[it.index()]));
        let absences = edition.witnesses_of(subject).into_iter().map(word).collect();
        let takeover =
            Takeover::signed(edition, (subject, standby), absences, &keys[standby.index()]);
        self.learn(self.fixture.bill(takeover.amendment(edition), &[]))
    }

    fn claim(&mut self, server: ServerId) {
        self.take_over(server, server).unwrap();
    }

    /// Admits an agency, and returns its server and the one whose seats it is promised.
    fn admit(&mut self) -> (ServerId, ServerId) {
        let change = self.admission();
        self.make(&change);
        let server = self.edition().server_ids().last().unwrap();
        let (region, seat) = self.edition().seats_of(server)[0];
        (server, self.edition().server_at(region, seat).unwrap())
    }

    /// Those that are retired once every successor has claimed its seats.
    fn doomed(&self) -> BTreeSet<ServerId> {
        let then = self.edition().as_promised(1, |_| true);
        then.server_ids().filter(|it| then.is_retired(*it)).collect()
    }

    #[track_caller]
    fn assert_is_void(&mut self, draft: &Draft, spared: ServerId) {
        let void = AmendmentError::Void(AmendmentError::Unshown(spared).into());
        assert_eq!(self.submit(&draft.amendment), Err(void.clone()));
        assert_eq!(why_void(&self.fixture.world, draft), Some(void));
    }
}

#[test]
fn a_replacement_is_void_once_another_agency_has_claimed_one_of_its_seats() {
    let mut town = Town::new();
    let (guest, giver) = town.admit();
    let change = town.replacement(giver, false);
    let draft = town.draft(&change).unwrap();
    town.claim(guest);
    town.assert_is_void(&draft, guest);
}

#[test]
fn a_replacement_is_void_once_a_standby_has_taken_over_and_a_move_is_shown_anew() {
    let mut town = Town::new();
    let [standby, spare] = [3, 3].map(|it| town.add_standby(AgencyId(it)));
    let (dead, regions) = (ServerId(3), vec![RegionId(0)]);
    let changes = [
        town.replacement(dead, false),
        Change::Move { regions, from: Some(dead), to: Some(spare) },
    ];
    let [replacement, moving] = changes.map(|it| town.draft(&it).unwrap());
    town.take_over(dead, standby).unwrap();
    town.assert_is_void(&replacement, standby);
    assert!(review(&town.fixture.world, &moving).unwrap()[0].before.is_retired(dead));
    town.submit(&moving.amendment).unwrap();
}

#[test]
fn a_stored_amendment_that_retired_an_unshown_server_still_makes_its_epoch() {
    let mut town = Town::new();
    let standby = town.add_standby(AgencyId(3));
    let change = town.replacement(ServerId(3), true);
    let signed = Amendment::clone(&town.draft(&change).unwrap().amendment);
    let seals = town.fixture.bill(signed.clone(), &[0, 1, 2]).seals;
    town.take_over(ServerId(3), standby).unwrap();
    town.learn(Bill { seals, ..town.fixture.bill(signed.upon(town.edition()), &[]) }).unwrap();
    assert!(town.edition().is_retired(standby));
}

#[test]
fn admissions_whose_servers_have_yet_to_start_retire_nobody() {
    let mut town = Town::new();
    let guests = [(); 6].map(|()| town.admit().0);
    guests.into_iter().for_each(|it| town.claim(it));
    assert_eq!(town.doomed(), [].into());
}

#[test]
fn an_admitted_server_joins_though_the_one_that_makes_room_is_replaced_first() {
    for how in 0..4 {
        let mut town = Town::new();
        let (guest, giver) = town.admit();
        let seats = town.edition().seats_of(guest);
        if how == 0 {
            let standby = town.add_standby(town.edition().agency_of(giver));
            town.take_over(giver, standby).unwrap();
        } else {
            let change = town.replacement(giver, how == 1);
            town.make(&change);
        }
        let mut successors = Vec::from_iter(town.edition().successors());
        if how == 3 {
            successors.reverse();
        }
        successors.into_iter().for_each(|it| town.claim(it));
        assert_eq!((town.edition().seats_of(guest), town.doomed()), (seats, [giver].into()));
        assert!(!town.edition().is_standby(guest));
    }
}

#[test]
fn a_relocation_goes_on_though_its_standby_has_taken_the_seat_already() {
    let mut town = Town::new();
    let standbys = [0, 1, 2, 3].map(|it| town.add_standby(AgencyId(it)));
    let draft = town.draft(&Change::Relocate { region: RegionId(0), beside: None }).unwrap();
    town.take_over(ServerId(3), standbys[3]).unwrap();
    for step in draft.steps() {
        review(&town.fixture.world, &draft).unwrap();
        town.submit(&step.amendment).unwrap();
    }
    assert_eq!(BTreeSet::from_iter(town.edition().group(RegionId(0))), standbys.iter().collect());
}

#[test]
fn no_agency_voids_its_own_expulsion_by_a_claim_or_a_takeover() {
    for (claims_first, claims, takes_over) in
        [(false, false, false), (false, true, false), (false, true, true), (true, false, true)]
    {
        let mut town = Town::new();
        let (guest, _) = town.admit();
        let agency = town.edition().agency_of(guest);
        let standby = town.add_standby(agency);
        claims_first.then(|| town.claim(guest));
        let draft = town.draft(&Change::Expel { agency, heir: AgencyId(0) }).unwrap();
        claims.then(|| town.claim(guest));
        takes_over.then(|| town.take_over(guest, standby).unwrap());
        review(&town.fixture.world, &draft).unwrap();
        town.submit(&draft.amendment).unwrap();
        assert_eq!(town.doomed(), [guest, standby].into());
    }
}

#[test]
fn an_expulsion_undoes_no_replacement_whoever_claims_first() {
    for order in [&[0][..], &[1], &[0, 1], &[1, 0]] {
        let mut town = Town::new();
        let (guest, giver) = town.admit();
        let change = town.replacement(giver, false);
        town.make(&change);
        let successor = town.edition().server_ids().last().unwrap();
        let agency = town.edition().agency_of(guest);
        let draft = town.draft(&Change::Expel { agency, heir: AgencyId(0) }).unwrap();
        order.iter().for_each(|it| town.claim([guest, successor][*it]));
        review(&town.fixture.world, &draft).unwrap();
        town.submit(&draft.amendment).unwrap();
        town.edition().successors().into_iter().for_each(|it| town.claim(it));
        assert!(town.edition().is_retired(giver), "{order:?}");
        assert_eq!(town.edition().hosted_by(successor).count(), 4, "{order:?}");
    }
}

#[test]
fn a_claim_that_retires_the_server_that_made_room_does_not_void_the_expulsion() {
    let mut town = Town::new();
    let (guest, giver) = town.admit();
    let colleague = town.add_standby(town.edition().agency_of(giver));
    let promised = Vec::from_iter(town.edition().seats_of(guest).into_iter().map(|it| it.0));
    let regions = town.edition().hosted_by(giver).filter(|it| !promised.contains(it)).collect();
    town.make(&Change::Move { regions, from: Some(giver), to: Some(colleague) });
    let agency = town.edition().agency_of(guest);
    let draft = town.draft(&Change::Expel { agency, heir: AgencyId(0) }).unwrap();
    town.claim(guest);
    review(&town.fixture.world, &draft).unwrap();

    let mut forged = draft.amendment.upon(town.edition());
    forged
        .clauses
        .retain(|it| !matches!(it, Clause::Reseat { region, .. } if *region == promised[0]));
    assert_eq!(forged.outcome(&town.fixture.world).err(), Some(AmendmentError::OtherPredecessor));

    town.submit(&draft.amendment).unwrap();
    assert_eq!(town.doomed(), [giver, guest].into());
    assert_eq!(town.edition().hosted_by(colleague).count(), 4);
}

#[test]
fn an_altered_copy_of_a_proposal_does_not_take_its_place() {
    let mut town = Town::new();
    (0..4).for_each(|it| _ = town.add_standby(AgencyId(it)));
    let mut draft = town.draft(&Change::Relocate { region: RegionId(0), beside: None }).unwrap();
    let (Fixture { world, agency_keys, .. }, mut copy) = (&town.fixture, draft.clone());
    draft.sign(world, AgencyId(1), &agency_keys[1]);
    let mut altered = Amendment::clone(&copy.amendment);
    altered.clauses.push(Clause::SignedFor { amends: altered.amends, follows: altered.follows });
    copy.amendment = Hashed::new(altered);
    copy.sign(world, AgencyId(0), &agency_keys[0]);
    let petitions = [&copy, &draft].map(|it| it.to_petition().into());
    assert_eq!(open_petitions(world, &petitions), [draft]);
}

impl Town {
    fn any_change(&mut self, dice: &mut StdRng) -> Change {
        let server = self.edition().active_servers().choose(dice).unwrap();
        let (agency, region) =
            (self.edition().agency_of(server), RegionId(dice.random_range(0..4)));
        match dice.random_range(0..8) {
            0 => self.admission(),
            1 | 2 => Change::AddServer(agency, self.new_server()),
            3 | 4 => self.replacement(server, dice.random()),
            5 => {
                let regions = self.edition().hosted_by(server).filter(|_| dice.random_bool(0.7));
                Change::Move { regions: regions.collect(), from: Some(server), to: None }
            }
            6 => Change::Relocate { region, beside: None },
            _ => Change::Expel { agency, heir: self.edition().members().choose(dice).unwrap() },
        }
    }

    /// A standby claims its seats, or else takes a colleague's.
    fn any_takeover(&mut self, dice: &mut StdRng) {
        let edition = self.edition();
        let Some(standby) = edition.standbys().choose(dice) else { return };
        let is_colleague = |it: &ServerId| edition.agency_of(*it) == edition.agency_of(standby);
        let colleague = edition.seated_servers().into_iter().filter(is_colleague).choose(dice);
        let claims = edition.successors().contains(&standby).then_some(standby);
        if let Some(subject) = claims.or(colleague) {
            self.take_over(subject, standby).ok();
        }
    }
}

#[test]
fn what_is_enacted_is_what_was_shown_whatever_takes_over_between_the_signatures() {
    let (mut outlasted, mut voided) = (0, 0);
    for seed in 0..60 {
        let (mut town, mut dice) = (Town::new(), StdRng::seed_from_u64(seed));
        for _ in 0..20 {
            let change = town.any_change(&mut dice);
            let Some(draft) = town.draft(&change) else { continue };
            let (world, drafted) = (town.fixture.world.clone(), town.edition().id());
            for (index, shown) in review(&world, &draft).unwrap().into_iter().enumerate() {
                (0..dice.random_range(0..3)).for_each(|_| town.any_takeover(&mut dice));
                let (before, doomed) = (town.edition().clone(), town.doomed());
                let is_late = before.id().index() > drafted.index() + index;
                let is_said_to_be_void = why_void(&world, shown.step).is_some();
                if town.submit(&shown.step.amendment).is_err() {
                    assert!(is_late && is_said_to_be_void, "seed {seed}: {change:?}");
                    voided += 1;
                    break;
                }
                outlasted += usize::from(is_late);
                let after = town.edition();
                let is_spared = |it: &ServerId| after.is_member(after.agency_of(*it));
                let mut retired = (&town.doomed() - &doomed).into_iter().filter(is_spared);
                assert!(retired.all(|it| shown.retires.contains(&it)), "seed {seed}: {change:?}");
                assert!(
                    !matches!(change, Change::Admit(..)) || town.doomed() == doomed,
                    "seed {seed}"
                );
                for (region, seat, _) in shown.step.amendment.seats() {
                    let [loser, shown_loser] =
                        [&before, &shown.before].map(|it| it.server_at(region, seat).unwrap());
                    let is_as_shown = before.agency_of(loser) == before.agency_of(shown_loser);
                    assert!(is_as_shown || !is_spared(&loser), "seed {seed}: {change:?}");
                }
            }
        }
    }
    assert!(outlasted > 100 && voided > 10, "{outlasted} outlasted a takeover, {voided} did not");
}

/// A guest is expelled after any few changes, and then any servers claim or take over.
#[test]
fn no_expulsion_undoes_a_replacement_or_is_voided_by_its_own_agency() {
    let mut contested = 0;
    for seed in 0..300 {
        let (mut town, mut dice) = (Town::new(), StdRng::seed_from_u64(seed));
        let (guest, _) = town.admit();
        let agency = town.edition().agency_of(guest);
        for _ in 0..dice.random_range(0..6) {
            let change = town.any_change(&mut dice);
            let Some(draft) = town.draft(&change) else { continue };
            draft.steps().for_each(|step| town.submit(&step.amendment).unwrap());
        }
        let Some(draft) = town.draft(&Change::Expel { agency, heir: AgencyId(0) }) else {
            continue;
        };
        let (mut stood, f) = (true, town.fixture.world.f());
        for _ in 0..4 {
            let before = town.edition().clone();
            town.any_takeover(&mut dice);
            let (world, now) = (&town.fixture.world, town.edition());
            let is_theirs = |it: ServerId| now.agency_of(it) == agency;
            let is_own =
                (&now.seated_servers() - &before.seated_servers()).into_iter().any(is_theirs);
            let verdict = review(world, &draft).map(drop);
            assert!(verdict.is_ok() || !(stood && is_own), "seed {seed}: {verdict:?}");
            contested += usize::from(stood && is_own);
            stood = verdict.is_ok();
        }
        let (before, doomed) = (town.edition().clone(), town.doomed());
        if town.submit(&draft.amendment).is_ok() {
            let then = town.edition().as_promised(f, |_| true);
            for (region, seat, to) in before.promises() {
                let old = before.server_at(region, seat).unwrap();
                let is_replaced =
                    before.agency_of(old) == before.agency_of(to) && doomed.contains(&old);
                assert!(!is_replaced || then.is_retired(old), "seed {seed}: server {old} stays");
            }
        } else {
            assert!(!stood, "seed {seed}");
        }
    }
    assert!(contested > 100, "only {contested} expulsions were contested");
}
