//! The blocks that enact and adopt an amendment.

use std::sync::Arc;

use baton_protocol::{format8::CLERK, testing::Fixture, *};
use baton_region::*;

use crate::land::*;

/// A world of format 8 that knows of one amendment, with the steps that enact and adopt it.
fn amended() -> (Fixture, [Inputs; 2]) {
    let mut fixture = fixture(&[], |charter| charter.format = format8::FORMAT);
    let amendment = fixture.replacement(ServerId(3), 50);
    let (hash, bill) = (amendment.hash(), fixture.bill(amendment, &[0, 3]));
    Verifier::new(fixture.world.clone()).learn(fixture.enact(bill.clone())).unwrap();
    let steps = [AmendingStep::Enact(Arc::new(bill)), AmendingStep::Adopt(hash)];
    (fixture, steps.map(|step| Inputs { amending: Some(step), ..quiet() }))
}

fn quiet() -> Inputs {
    block([TickInputs::default()])
}

fn is_out_of_turn(region: &mut Region, inputs: &Inputs) -> bool {
    region.stage(Seat(0), inputs).err() == Some(InvalidBlock::AmendmentOutOfTurn)
}

#[test]
fn only_the_clerk_enacts_and_each_step_is_taken_once() {
    let (fixture, steps) = amended();
    assert!(is_out_of_turn(&mut restore(&fixture, B, &fixture.genesis[B.index()]), &steps[0]));
    let mut clerk = restore(&fixture, CLERK, &fixture.genesis[CLERK.index()]);
    for step in &steps {
        assert_eq!(clerk.stage(Seat(0), step).unwrap().header.edition, EditionId::FIRST);
        clerk.commit();
        assert!(is_out_of_turn(&mut clerk, step));
    }
    assert_eq!(clerk.stage(Seat(0), &quiet()).unwrap().header.edition, EditionId(1));
}

/// Its certificate would otherwise be a second way to give an amendment its number.
#[test]
fn the_clerk_enacts_nothing_that_has_not_been_enacted() {
    let mut unaware = fixture(&[], |charter| charter.format = format8::FORMAT);
    let rival = unaware.replacement(ServerId(2), 51);
    let amending = Some(AmendingStep::Enact(Arc::new(unaware.bill(rival, &[0, 2]))));
    for fixture in [unaware, amended().0] {
        let mut clerk = restore(&fixture, CLERK, &fixture.genesis[CLERK.index()]);
        assert!(is_out_of_turn(&mut clerk, &Inputs { amending: amending.clone(), ..quiet() }));
    }
}

#[test]
fn a_block_has_a_tick_if_it_goes_ahead_or_its_edition_is_older_than_format_11() {
    for (format, is_ahead) in [(Format(10), false), (FORMAT, true)] {
        let fixture = fixture(&[], |charter| charter.format = format);
        let mut region = restore(&fixture, B, &fixture.genesis[B.index()]);
        region.stage(Seat(0), &quiet()).unwrap();
        assert!(!is_ahead || region.pin());
        assert_eq!(region.stage(Seat(0), &Inputs::default()).err(), Some(InvalidBlock::Ticks));
    }
}

/// A vote that is cast ahead skips the checks of a bill, and names its parent's edition.
#[test]
fn no_step_goes_ahead_and_nothing_goes_ahead_of_an_adoption() {
    let (fixture, steps) = amended();
    let mut clerk = restore(&fixture, CLERK, &fixture.genesis[CLERK.index()]);
    clerk.stage(Seat(0), &quiet()).unwrap();
    assert!(clerk.pin());
    assert!(steps.iter().all(|step| is_out_of_turn(&mut clerk, step)));
    clerk.commit();
    clerk.stage(Seat(0), &steps[1]).unwrap();
    assert!(!clerk.pin());
}

#[test]
fn terms_are_taken_in_order_ahead_of_the_seats_and_kept_until_those_follow() {
    let (fixture, [enact, _]) = amended();
    let rekey =
        Clause::Rekey { agency: AgencyId(0), key: SecretKey::from_seed([200; 32]).public() };
    let bill = fixture.bill(Amendment::to(fixture.world.edition(), vec![rekey]), &[0, 1]);
    Verifier::new(fixture.world.clone()).learn(fixture.enact(bill)).unwrap();
    let hashes = [1, 2].map(|id| fixture.world.edition_named(EditionId(id)).unwrap().hash());
    let [take, adopt] = [AmendingStep::TakeTerms, AmendingStep::Adopt]
        .map(|step| hashes.map(|hash| Inputs { amending: Some(step(hash)), ..quiet() }));
    let mut region = restore(&fixture, CLERK, &fixture.genesis[CLERK.index()]);
    for (refused, inputs, seats_and_terms, can_pin) in [
        (&take[1], &take[0], [0, 0], false),
        (&enact, &take[1], [0, 1], false),
        (&take[1], &quiet(), [0, 2], true),
        (&adopt[1], &adopt[0], [0, 2], false),
        (&take[1], &adopt[1], [1, 2], false),
        (&take[0], &quiet(), [2, 2], true),
    ] {
        assert!(is_out_of_turn(&mut region, refused));
        let header = region.stage(Seat(0), inputs).unwrap().header;
        assert_eq!([header.edition.0, header.terms().0], seats_and_terms);
        assert_eq!(region.can_pin(&header), can_pin);
        region.commit();
    }
    assert_eq!(region.tip().amending, Amending::No);
}
