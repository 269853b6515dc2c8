//! An agency changes its key, or is expelled, just after a seat has been given to a newcomer.

use std::sync::Arc;

use baton_protocol::{
    Action, AgencyId, Amendment, Clause, ClientId, Command, Commands, EditionId, EntityId, Hashed,
    Kind, Order, Plan, Request, Seal, SecretKey, SignedCommands, Spawn, World,
    testing::use_stand_in_signatures,
};

use crate::{
    cluster::{ABROAD, Message},
    crews::{Crews, SPARE},
};

const LIAR: u16 = 5;
const SOUND: u16 = 6;
/// It has the one person abroad.
const OWNER: AgencyId = AgencyId(0);

/// Returns the owner's old key and its new one too. The servers have known of the change for some seconds.
fn rekeyed(newcomer_starts: bool) -> (Crews, [SecretKey; 2]) {
    let mut crews = Crews::new();
    if newcomer_starts {
        crews.switch_on(SPARE);
    }
    crews.reseat(0);
    crews.run_ms(1_000);
    let mut new = SecretKey::from_seed([200; 32]);
    use_stand_in_signatures(&mut World::new(crews.fixture.world.to_charter()).unwrap(), [&mut new]);
    let clause = Clause::Rekey { agency: OWNER, key: new.public() };
    let amendment = Amendment::to(crews.fixture.world.edition(), vec![clause]);
    crews.submit(&Request::Bill(Arc::new(crews.fixture.bill(amendment, &[0, 1]))));
    crews.run_ms(5_000);
    assert_eq!(crews.node(SOUND).world().edition().id(), EditionId(2));
    let old = crews.fixture.agency_keys[OWNER.index()].clone();
    (crews, [old, new])
}

fn retirement(crews: &Crews, key: &SecretKey) -> SignedCommands {
    signed(crews, (OWNER, key), 1, Order::Entity(EntityId::new(ABROAD, 0), Action::Retire))
}

fn signed(
    crews: &Crews,
    (agency, key): (AgencyId, &SecretKey),
    client: u64,
    order: Order,
) -> SignedCommands {
    let tick = crews.replica(LIAR, ABROAD).tick.next();
    let list = vec![Command {
        number: 1,
        after: None,
        valid_from: tick,
        valid_until: tick.plus(100),
        order,
    }];
    let commands =
        Hashed::new(Commands { region: ABROAD, agency, client: ClientId(client), tick, list });
    let seal = Seal::all(key, crews.fixture.world.id(), 1, &[commands.hash()]).remove(0);
    SignedCommands { commands, seal }
}

fn pass_on(crews: &mut Crews, commands: SignedCommands) {
    let passed_on = Message::Commands(commands);
    for mate in (4..8).filter(|it| *it != LIAR) {
        crews.tell(LIAR, mate, ABROAD, passed_on.clone());
    }
}

fn is_retired(crews: &mut Crews) -> bool {
    crews.run_ms(2_000);
    crews.replica(SOUND, ABROAD).entities == 0
}

#[test]
fn a_new_key_commands_a_region_that_waits_for_a_newcomer() {
    let is_obeyed = |newcomer_starts| {
        let (mut crews, [_, new]) = rekeyed(newcomer_starts);
        crews.submit(&Request::Commands(vec![retirement(&crews, &new)]));
        is_retired(&mut crews)
    };
    assert!(is_obeyed(true));
    assert!(is_obeyed(false), "the new key is not obeyed");
}

#[test]
fn a_liar_cannot_use_a_retired_key_in_a_region_that_waits_for_a_newcomer() {
    let is_obeyed = |newcomer_starts| {
        let (mut crews, [old, _]) = rekeyed(newcomer_starts);
        let commands = retirement(&crews, &old);
        pass_on(&mut crews, commands);
        is_retired(&mut crews)
    };
    assert!(!is_obeyed(true));
    assert!(!is_obeyed(false), "the old key is obeyed");
}

/// Seated before it was ready, it would be a second fault, and no quorum could commit its nonce.
#[test]
fn a_newcomer_has_its_whole_time_though_a_key_is_changed_meanwhile() {
    let (mut crews, _) = rekeyed(false);
    crews.switch_off(LIAR);
    crews.switch_on(SPARE);
    crews.run_ms(30_000);
    let before = crews.replica(SOUND, ABROAD).tick;
    crews.run_ms(10_000);
    let after = crews.replica(SOUND, ABROAD);
    assert_eq!((after.edition, after.tick.since(before)), (EditionId(2), 200));
}

#[test]
fn the_new_key_stands_through_restarts_a_lost_disk_and_the_newcomers_arrival() {
    for newcomer_starts in [false, true] {
        let (mut crews, [old, new]) = rekeyed(false);
        crews.run_ms(70_000);
        crews.switch_off_for(100, 4..8);
        crews.run_ms(3_000);
        crews.switch_off(SOUND);
        crews.disk(SOUND).files().clear();
        crews.switch_on(SOUND);
        if newcomer_starts {
            crews.switch_on(SPARE);
        }
        for _ in 0..100 {
            let commands = retirement(&crews, &old);
            pass_on(&mut crews, commands);
            crews.run_ms(100);
        }
        let adopted = EditionId(if newcomer_starts { 2 } else { 0 });
        assert_eq!(
            (is_retired(&mut crews), crews.replica(SOUND, ABROAD).edition),
            (false, adopted)
        );
        crews.submit(&Request::Commands(vec![retirement(&crews, &new)]));
        assert!(is_retired(&mut crews));
    }
}

#[test]
fn an_heir_and_not_the_expelled_commands_a_region_that_waits_for_a_newcomer() {
    let (mut crews, agency, heir) = (Crews::new(), AgencyId(4), AgencyId(2));
    let [expelled, heirs] = [agency, heir].map(|it| crews.fixture.agency_keys[it.index()].clone());
    let at = crews.fixture.world.region(ABROAD).bounds.min;
    let spawn =
        Order::Spawn(Spawn::unlabelled(Kind::Person, at, 0, Plan::Stop, Default::default()).into());
    crews.submit(&Request::Commands(vec![signed(&crews, (agency, &expelled), 1, spawn)]));
    crews.reseat(0);
    crews.run_ms(1_000);
    let amendment =
        Amendment::to(crews.fixture.world.edition(), vec![Clause::Expel { agency, heir }]);
    crews.submit(&Request::Bill(Arc::new(crews.fixture.bill(amendment, &[0, 1, 2]))));
    crews.run_ms(5_000);
    let left = [(agency, &expelled), (heir, &heirs)].map(|signer| {
        let order = Order::Entity(EntityId::new(ABROAD, 1), Action::Retire);
        let commands = signed(&crews, signer, 2, order);
        pass_on(&mut crews, commands);
        crews.run_ms(2_000);
        crews.replica(SOUND, ABROAD).entities
    });
    assert_eq!((left, crews.replica(SOUND, ABROAD).edition), ([2, 1], EditionId::FIRST));
}
