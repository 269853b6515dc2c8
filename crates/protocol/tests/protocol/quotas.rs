//! The prices of `lab/spec/region.md`. Regions and the audit share them, so only this can check them.

use baton_protocol::*;

use crate::samples::*;

#[test]
fn each_quota_must_be_above_zero_and_is_part_of_the_worlds_id() {
    type Field = fn(&mut Quotas) -> &mut u32;
    let fields: [(&str, Field); 6] = [
        ("entities_max", |it| &mut it.entities_max),
        ("held_bytes_max", |it| &mut it.held_bytes_max),
        ("commands_max", |it| &mut it.commands_max),
        ("command_bytes_per_s", |it| &mut it.command_bytes_per_s),
        ("motion_bytes_per_s", |it| &mut it.motion_bytes_per_s),
        ("motion_bytes_per_tick", |it| &mut it.motion_bytes_per_tick),
    ];
    let world = fixture(1).world;
    for (name, field) in fields {
        let with = |value| {
            World::new(changed(&world.to_charter(), |c| *field(&mut c.agencies[4].quotas) = value))
        };
        assert_eq!(with(0).unwrap_err().key, format!("agency.4.quotas.{name}"));
        assert_ne!(with(1).unwrap().id(), world.id());
    }
}

#[test]
fn the_default_quotas_are_valid_and_a_world_need_not_lend() {
    assert!(Quotas::DEFAULT.check().is_ok());
    assert!(Quotas { patch_bytes_per_s: 0, ..Quotas::DEFAULT }.check().is_ok());
}

#[test]
fn an_entity_holds_80_bytes_and_its_attributes_and_waypoints() {
    let plan = Plan::Route(vec![Point::default(); 3].into());
    let [plain, routed] = [entity(), Entity { plan, ..entity() }].map(|it| Holding::of(&it));
    assert_eq!([plain, routed], [85, 109].map(|bytes| Holding { entities: 1, bytes }));
    let all = plain.plus(routed).plus(plain);
    assert_eq!((all, all.minus(routed)), (Holding { entities: 3, bytes: 279 }, plain.plus(plain)));

    let admits = |entities_max, held_bytes_max| {
        Quotas { entities_max, held_bytes_max, ..Quotas::LIFTED }.admits(all)
    };
    assert_eq!([admits(3, 279), admits(2, 279), admits(3, 278)], [true, false, false]);
}

#[test]
fn the_use_of_a_quota_is_what_is_held_or_spent_and_never_beyond_0_or_1() {
    let quotas = Quotas {
        entities_max: 40,
        held_bytes_max: 1_220,
        records_max: 10,
        command_bytes_per_s: 25,
        motion_bytes_per_s: 500,
        ..Quotas::LIFTED
    };
    let used = |[records, arriving_records, commands, motion]: [i64; 4]| {
        let account = Account { ids_left: 0, records, arriving_records, commands, motion };
        quotas.used_by(Holding { entities: 4, bytes: 244 }, &account).map(|(_, part)| part)
    };
    assert_eq!(used([7, 9, 60, 2_000]), [0.1, 0.2, 0.3, 0.4, 0.5]);
    assert_eq!(used([9, 2, -1, 4_001]), [0.1, 0.2, 0.8, 1.0, 0.0]);
}

#[test]
fn work_has_the_documented_prices_and_bursts() {
    let commands = Hashed::new(changed(&commands(), |it| it.list = vec![it.list[0].clone(); 3]));
    assert_eq!(commands_cost(&commands), 256 + 2 * commands.size() as i64 + 3 * 64);
    assert_eq!(release_cost(2, 512), 96 + 3 * 512 + 240);
    assert_eq!(release_cost(2, 1_000), 96 + 3 * (1_000 + 488) + 240);
    let order = Order::Entity(EntityId(0), Action::Set([7; 1_000][..].into()));
    let large = Hashed::new(changed(&*commands, |it| it.list[0].order = order));
    assert_eq!(commands_cost(&large), 256 + 2 * (2 * large.size() as i64 - 3 * 256) + 3 * 64);
    let quotas = Quotas { command_bytes_per_s: 100, motion_bytes_per_s: 1_000, ..Quotas::LIFTED };
    assert_eq!(quotas.command_burst(), 400);
    assert_eq!(Quotas { motion_bytes_per_tick: 5, ..quotas }.motion_peak(100), 5 + 800);
    assert_eq!(quotas.motion_burst(Holding { entities: 3, bytes: 500 }), 4_000 + 2_000 + 768);
}
