//! An agency's shapes: who may change them, their quota, and their uploads.

use baton_protocol::*;
use bytes::Bytes;

use crate::land::*;

const DONE: Outcome = Outcome::Applied(None);
const US: AgencyId = AgencyId(0);

fn key(number: usize) -> ShapeKey {
    ShapeKey::of(&number.to_string())
}

fn drawings(numbers: std::ops::Range<usize>, bytes: usize) -> Drawings {
    numbers.map(|number| (key(number), vec![number as u8; bytes].into())).collect()
}

fn send(land: &mut Land, (sender, owner): (u16, u16), order: ShapeOrder) -> Outcome {
    let home = land.fixture.world.home_of_shapes(AgencyId(owner));
    let command = land.command(Order::Shapes(AgencyId(owner), order.into()));
    land.send_as(home, sender, 1, &command)
}

/// Sends the uploads that these need, and returns the order that draws them.
fn upload(land: &mut Land, drawings: &Drawings) -> ShapeOrder {
    let bytes = encode(drawings);
    let (parts, rest) = bytes.as_chunks::<UPLOAD_BYTES>();
    for part in parts {
        assert_eq!(send(land, (0, 0), ShapeOrder::Upload(Bytes::copy_from_slice(part))), DONE);
    }
    let uploads = parts.iter().map(|part| Upload::hash_of(part)).collect();
    ShapeOrder::Draw { uploads, rest: Bytes::copy_from_slice(rest) }
}

fn draw(land: &mut Land, drawings: &Drawings) -> Outcome {
    let order = upload(land, drawings);
    send(land, (0, 0), order)
}

fn erase(numbers: impl IntoIterator<Item = usize>) -> ShapeOrder {
    ShapeOrder::Erase(numbers.into_iter().map(key).collect())
}

/// Runs until region A takes a checkpoint, and goes on from that alone.
fn restart(land: &mut Land) -> Appendix {
    land.run(1);
    while land.history[0].last().unwrap().checkpoint.is_none() {
        land.run(1);
    }
    let bytes = land.history[0].last().unwrap().checkpoint.clone().unwrap();
    land.regions[0] = restore(&land.fixture, A, &bytes);
    decode::<Checkpoint>(&bytes).unwrap().appendix
}

#[test]
fn a_long_drawing_takes_effect_whole_in_one_tick_and_once_across_a_restart() {
    let (mut land, long) = (Land::new(&[]), drawings(0..3, 100_000));
    let order = upload(&mut land, &long);
    let midway = restart(&mut land);
    assert_eq!((midway.shapes, midway.uploads[&US].len()), (Shapes::default(), 2));
    let command = land.command(Order::Shapes(US, order.clone().into()));
    assert_eq!(land.send(A, &command), DONE);
    let (tick, change) = (land.now, ShapeChange::Drawn(long));
    assert_eq!(land.send(A, &command), Outcome::Rejected(Rejection::Replayed));
    assert_eq!(send(&mut land, (0, 0), order), Outcome::Rejected(Rejection::Expired));
    let revised = land.seen(A, |it| matches!(it, Event::Revised(..)).then(|| it.clone()));
    assert!(revised == [(tick.0, Event::Revised(US, change.clone().into()))]);
    let mut shapes = Shapes::default();
    shapes.apply(US, &change, tick);
    let marks = |unmarked| RegionMarks { unmarked, ..RegionMarks::default() };
    assert!(restart(&mut land) == Appendix { shapes, marks: marks(tick), ..Appendix::default() });
    assert_eq!(send(&mut land, (0, 0), erase([0, 3])), Outcome::Rejected(Rejection::NoSuchShape));
    assert_eq!(send(&mut land, (0, 0), erase(0..3)), DONE);
    let marks = marks(land.now);
    assert_eq!(restart(&mut land), Appendix { marks, ..Appendix::default() });
}

#[test]
fn a_block_that_is_not_committed_leaves_no_shape() {
    let mut land = Land::new(&[]);
    let order = upload(&mut land, &drawings(0..1, 9));
    let command = land.command(Order::Shapes(US, order.into()));
    land.queue(A, 0, 1, &command);
    let inputs = block([std::mem::take(&mut land.next[0])]);
    land.regions[0].stage(Seat(0), &inputs).unwrap();
    assert_eq!(restart(&mut land), Appendix::default());
}

#[test]
fn at_either_quota_an_agency_can_still_replace_and_erase_and_spawn() {
    let too_many = Outcome::Rejected(Rejection::TooManyShapes);
    for (count, bytes) in [(SHAPES_MAX, 1), (256, SHAPE_BYTES_MAX / 256)] {
        let mut land = Land::with(&[], |it| it.limits.checkpoint_ticks = 10_000);
        for quarter in 0..4 {
            let numbers = quarter * count / 4..(quarter + 1) * count / 4;
            assert_eq!(draw(&mut land, &drawings(numbers, bytes)), DONE);
        }
        assert_eq!(draw(&mut land, &drawings(count - 1..count + 1, bytes)), too_many);
        assert_eq!(draw(&mut land, &drawings(0..2, bytes)), DONE);
        let spawn =
            Spawn::unlabelled(Kind::Person, metres(9, 9), 0, Plan::Stop, Attributes::default());
        assert_eq!(land.order(A, Order::Spawn(spawn.into())), Outcome::Applied(Some(FIRST)));
        assert_eq!(send(&mut land, (0, 0), erase([0])), DONE);
        assert_eq!(draw(&mut land, &drawings(count..count + 1, bytes)), DONE);
    }
}

#[test]
fn uploads_that_nobody_draws_give_way_to_newer_ones_and_expire() {
    let mut land = Land::with(&[], |it| it.limits.checkpoint_ticks = 10_000);
    let orders = Vec::from_iter(
        (0..=KEPT_UPLOADS_MAX).map(|n| upload(&mut land, &drawings(n..n + 1, UPLOAD_BYTES))),
    );
    let expired = Outcome::Rejected(Rejection::Expired);
    assert_eq!(send(&mut land, (0, 0), orders[0].clone()), expired);
    assert_eq!(send(&mut land, (0, 0), orders[1].clone()), DONE);
    land.run_unchecked(COMMAND_LIFETIME_TICKS_MAX);
    assert_eq!(send(&mut land, (0, 0), orders[KEPT_UPLOADS_MAX].clone()), expired);
}

#[test]
fn only_its_agency_changes_a_shape_and_then_its_heir() {
    let mut land = Land::new(&[]);
    land.adopt(land.enact(&[crate::tenures::admission()]), &[A, B, C, D]);
    let (parks, drawing) = (4, upload(&mut land, &drawings(0..2, 9)));
    let wrong = Outcome::Rejected(Rejection::WrongAgency);
    assert_eq!(send(&mut land, (parks, parks), drawing.clone()), DONE);
    assert_eq!(send(&mut land, (0, 0), erase([0])), Outcome::Rejected(Rejection::NoSuchShape));
    assert_eq!(send(&mut land, (1, parks), erase([0])), wrong);
    let expulsion = land.enact(&[Clause::Expel { agency: AgencyId(parks), heir: AgencyId(1) }]);
    land.adopt(expulsion, &[A, B, C, D]);
    assert_eq!(send(&mut land, (2, parks), drawing.clone()), wrong);
    assert_eq!(send(&mut land, (1, parks), erase([0])), DONE);
    assert_eq!(send(&mut land, (1, parks), drawing), DONE);
}

#[test]
fn what_is_out_of_place_or_out_of_shape_is_malformed() {
    let mut land = Land::with(&[], |charter| charter.format = Format(10));
    let (sound, malformed) =
        (upload(&mut land, &drawings(0..1, 9)), Outcome::Rejected(Rejection::Malformed));
    assert_eq!(send(&mut land, (0, 0), sound.clone()), malformed);
    land.adopt(land.enact(&[Clause::Format11]), &[A, B, C, D]);
    assert_eq!(land.order(B, Order::Shapes(US, sound.clone().into())), malformed);
    let draw = |uploads, rest: &[u8]| ShapeOrder::Draw { uploads, rest: rest.to_vec().into() };
    for order in [
        ShapeOrder::Upload(vec![0; 9].into()),
        erase([]),
        draw(Vec::new(), &[]),
        draw(Vec::new(), &encode(&Drawings::new())),
        draw(Vec::new(), &[1, 0, 0, 0, 7]),
        draw(Vec::new(), &encode(&drawings(0..SHAPES_MAX + 1, 0))),
        draw(vec![Hash::ZERO; DRAWN_UPLOADS_MAX + 1], &[]),
    ] {
        assert_eq!(send(&mut land, (0, 0), order), malformed);
    }
    assert_eq!(send(&mut land, (0, 0), sound), DONE);
}
