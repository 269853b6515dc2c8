//! Certificates, header chains and evidence.

use std::sync::Arc;

use baton_audit::*;
use baton_protocol::*;
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

use crate::{
    doctor::{Doctor, HONEST},
    run::TICKS,
};

const REGION: RegionId = RegionId(2);
const TICK: Tick = Tick(60);

/// Damages one block. It must be named, and no tick from it on may count as checked.
#[track_caller]
fn assert_stops(kind: Breach, damage: impl FnOnce(&mut CertifiedBlock)) {
    let mut doctor = Doctor::new();
    let (_, block) = doctor.block(REGION, TICK);
    let last_sound = block.header().first_tick.minus(1);
    damage(block);
    let tick = block.header().first_tick;
    doctor.assert_named(kind, None, (REGION, tick));
    assert_eq!(doctor.audit().ticks_checked, last_sound.0);
}

fn seals(block: &mut CertifiedBlock) -> &mut Vec<(Seat, Seal)> {
    &mut Arc::make_mut(&mut block.commit).certificate.seals
}

fn reissue(block: &mut CertifiedBlock, change: impl FnOnce(&mut Header)) {
    let mut header = (**block.header()).clone();
    change(&mut header);
    block.commit = Arc::new(HONEST.fixture.certify(header));
}

#[test]
fn a_missing_certificate() {
    assert_stops(Breach::MissingCertificate, |block| seals(block).clear());
}

#[test]
fn a_short_certificate() {
    assert_stops(Breach::ShortCertificate, |block| seals(block).truncate(2));
    assert_stops(Breach::ShortCertificate, |block| seals(block)[2] = seals(block)[1].clone());
}

#[test]
fn a_false_certificate() {
    assert_stops(Breach::FalseCertificate, |block| seals(block)[0].1.signature.0[9] ^= 1);
    assert_stops(Breach::FalseCertificate, |block| block.changes = encode(&0u32).into());
}

#[test]
fn a_broken_parent() {
    assert_stops(Breach::BrokenParent, |block| reissue(block, |header| header.parent.0[0] ^= 1));
}

#[test]
fn a_header_that_skips_or_repeats_a_tick() {
    assert_stops(Breach::TickGap, |block| reissue(block, |header| header.first_tick.0 += 1));
    assert_stops(Breach::Rewind, |block| reissue(block, |header| header.first_tick.0 -= 1));
}

#[test]
fn certified_changes_that_do_not_decode() {
    assert_stops(Breach::MalformedBlock, |block| {
        block.changes = vec![0xff; 9].into();
        reissue(block, |header| header.changes = hash_changes(&[0xff; 9]));
    });
}

#[test]
fn a_missing_block() {
    let mut doctor = Doctor::new();
    let (index, block) = doctor.block(REGION, TICK);
    let next = block.header().last_tick.next();
    doctor.entries.remove(index);
    doctor.assert_named(Breach::TickGap, None, (REGION, next));
}

#[test]
fn a_block_that_comes_again() {
    let mut doctor = Doctor::new();
    let block = doctor.block(REGION, TICK).1.clone();
    doctor.entries.push(Entry::Block(block.clone()));
    doctor.assert_named(Breach::Rewind, None, (REGION, block.header().first_tick));
}

#[test]
fn a_fork_names_those_who_signed_both_sides() {
    let ours = Doctor::new().block(REGION, TICK).1.clone();
    let mut theirs = ours.clone();
    reissue(&mut theirs, |header| header.leader = Seat(3));
    let seal = HONEST.fixture.sign(Seat(3), theirs.commit.vote()).seal;
    seals(&mut theirs).splice(..1, []);
    seals(&mut theirs).push((Seat(3), seal));
    let evidence = Evidence::Fork([ours.commit.clone(), theirs.commit.clone()]);
    for entry in [Entry::Block(theirs), Entry::Evidence(evidence)] {
        let mut doctor = Doctor::new();
        doctor.entries.push(entry);
        doctor.assert_named(Breach::Fork, None, (REGION, ours.header().first_tick));
        let [conviction] = &doctor.audit().evidence[..] else { panic!("one conviction") };
        assert_eq!(conviction.servers, [ServerId(1), ServerId(2)]);
        assert_eq!(conviction.agencies, ["agency-1", "agency-2"]);
    }
}

#[test]
fn a_tolerated_liar_is_named_and_a_false_accusation_is_not() {
    let vote = |seat, value| {
        let (height, round, kind) = (Height(4), Round(0), VoteKind::Prevote);
        HONEST.fixture.sign(
            Seat(seat),
            Vote { edition: EditionId::FIRST, region: REGION, height, round, kind, value },
        )
    };
    let proven = [vote(3, None), vote(3, Some(Hash::ZERO))];
    let framed = [vote(1, None), SignedVote { seat: Seat(1), ..vote(3, Some(Hash::ZERO)) }];
    let mut doctor = Doctor::new();
    for pair in [proven.clone(), framed, proven] {
        doctor.entries.push(Entry::Evidence(Evidence::Equivocation(Box::new(pair))));
    }
    let findings = doctor.audit();
    assert!(findings.ok);
    assert_eq!(findings.false_evidence, 1);
    let [conviction] = &findings.evidence[..] else { panic!("one conviction") };
    assert_eq!((conviction.offence, &conviction.servers[..]), ("equivocation", &[ServerId(3)][..]));
}

#[test]
fn a_flood_of_violations_is_counted_and_not_kept() {
    let mut doctor = Doctor::new();
    let block = doctor.block(REGION, TICK).1.clone();
    doctor.entries.extend(vec![Entry::Block(block); 1_000]);
    let findings = doctor.audit();
    assert_eq!(findings.violation_count, 1_000);
    assert!((1..100).contains(&findings.violations.len()));
}

#[test]
fn certified_nonsense_never_panics() {
    let (mut rng, honest) = (ChaCha8Rng::seed_from_u64(0), Doctor::new());
    for _ in 0..20 {
        let mut doctor = Doctor { run: &HONEST, entries: honest.entries.clone() };
        for entry in &mut doctor.entries {
            let Entry::Block(block) = entry else { continue };
            for _ in 0..20 {
                let mut bytes = block.changes.to_vec();
                let start = rng.random_range(0..bytes.len());
                let (length, fill) = (rng.random_range(1..=8), [0, 1, 0x80, 0xff].choose(&mut rng));
                bytes.iter_mut().skip(start).take(length).for_each(|byte| *byte = *fill.unwrap());
                let garbled = CertifiedBlock { changes: bytes.into(), ..block.clone() };
                if garbled.ticks().is_ok() {
                    *block = garbled;
                }
            }
        }
        HONEST.fixture.world.region_ids().for_each(|region| doctor.certify_again(region));
        let findings = doctor.audit();
        assert!(!findings.ok && findings.ticks_checked == TICKS);
    }
}
