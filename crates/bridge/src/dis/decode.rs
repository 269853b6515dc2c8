//! From a datagram to what it says.
//!
//! `dis-rs` is handed the fixed part of one Entity State PDU at a time, and nothing else. It reads any
//! bytes that are left over as more PDUs, and some of its other parsers can be made to panic.

use std::{iter, mem, ops::Range, time::Duration};

use baton_protocol::{LabelParts, Name};
use dis_rs::{
    entity_state::model::EntityState,
    model::{Location, Pdu, PduBody, SimulationAddress},
};

use super::{
    Identity,
    appearance::{DEACTIVATED, FROZEN},
    earth::{self, Vector},
    types,
};
use crate::{Dropped, Heard, Sighting, Stamp};

/// The standard's default: 2.4 heartbeats of five seconds.
pub const TIMEOUT: Duration = Duration::from_secs(12);

const HEADER_BYTES: usize = 12;
const ENTITY_STATE: u8 = 1;
const ENTITY_STATE_BYTES: usize = 144;
/// Where an Entity State PDU says how many variable parameters follow it.
const PARAMETER_COUNT_AT: usize = 19;
const PARAMETER_BYTES: usize = 16;
/// It is read here, since `dis-rs` cuts off a marking's last signs.
const MARKING: Range<usize> = 129..140;

/// One result for each PDU of a bundle. A wrong length loses the rest, which counts as one.
pub fn decode(datagram: &[u8], us: Identity) -> impl Iterator<Item = Result<Heard, Dropped>> {
    let mut unread = Some(datagram);
    iter::from_fn(move || {
        let Some((pdu, rest)) = split_pdu(unread.take()?) else {
            return Some(Err(Dropped::Malformed));
        };
        unread = Some(rest).filter(|rest| !rest.is_empty());
        Some(decode_pdu(pdu, us))
    })
}

fn split_pdu(bytes: &[u8]) -> Option<(&[u8], &[u8])> {
    let header = bytes.first_chunk::<HEADER_BYTES>()?;
    let (pdu, rest) = match u16::from_be_bytes([header[8], header[9]]).into() {
        // Open-DIS leaves the length at zero unless its user fills it in.
        0 if header[2] == ENTITY_STATE => {
            let parameters = usize::from(*bytes.get(PARAMETER_COUNT_AT)?);
            bytes.split_at_checked(ENTITY_STATE_BYTES + parameters * PARAMETER_BYTES)?
        }
        0 => (bytes, &[][..]),
        1..HEADER_BYTES => return None,
        length => bytes.split_at_checked(length)?,
    };
    // Version 7 pads each PDU of a bundle to eight bytes. No version is zero.
    Some((pdu, &rest[rest.iter().take_while(|byte| **byte == 0).count()..]))
}

fn decode_pdu(bytes: &[u8], us: Identity) -> Result<Heard, Dropped> {
    match *bytes {
        [4..=7, exercise, ..] if exercise != us.exercise => return Err(Dropped::OtherExercise),
        [4..=7, _, ENTITY_STATE, ..] => {}
        [4..=7, ..] => return Err(Dropped::Irrelevant),
        _ => return Err(Dropped::Malformed),
    }
    match without_parameters(bytes).and_then(|fixed| dis_rs::parse(&fixed).ok()?.pop()) {
        Some(Pdu { header, body: PduBody::EntityState(state) }) => {
            let stamp = Stamp::PastTheHour(header.timestamp.to_duration().as_micros() as i64);
            heard(&state, name_in(&bytes[MARKING]), stamp, us)
        }
        _ => Err(Dropped::Malformed),
    }
}

fn without_parameters(pdu: &[u8]) -> Option<[u8; ENTITY_STATE_BYTES]> {
    let mut fixed = *pdu.first_chunk::<ENTITY_STATE_BYTES>()?;
    let count = usize::from(mem::take(&mut fixed[PARAMETER_COUNT_AT]));
    (pdu.len() >= ENTITY_STATE_BYTES + count * PARAMETER_BYTES).then_some(fixed)
}

fn name_in(marking: &[u8]) -> Option<Name> {
    let text = String::from_utf8_lossy(marking);
    // Some simulators leave rubbish after the marking's end.
    let is_padding = |it: char| it.is_control() || it == char::REPLACEMENT_CHARACTER;
    Name::in_bytes(text.split('\0').next()?.trim_end_matches(is_padding).as_bytes())
}

fn heard(
    state: &EntityState,
    name: Option<Name>,
    stamp: Stamp,
    us: Identity,
) -> Result<Heard, Dropped> {
    let SimulationAddress { site_id, application_id } = state.entity_id.simulation_address;
    if (site_id, application_id) == (us.site, us.application)
        || types::is_marked(state.alternative_entity_type)
    {
        return Err(Dropped::Echo);
    }
    let id = format!("{site_id}:{application_id}:{}", state.entity_id.entity_id);
    if u32::from(&state.entity_appearance) & DEACTIVATED != 0 {
        return Ok(Heard { id, stamp, sighting: None });
    }
    let Location { x_coordinate, y_coordinate, z_coordinate } = state.entity_location;
    let location = [x_coordinate, y_coordinate, z_coordinate];
    let (at, altitude_m) = earth::geodetic(location);
    let r#type = types::term_of(state.entity_type);
    let sighting = Sighting {
        age: Duration::ZERO,
        at,
        a_second_on: earth::geodetic(earth::moved(location, velocity(state), 1.0)).0,
        altitude_m: Some(altitude_m),
        heading_deg: Some(earth::heading_deg(state.entity_orientation, at)),
        kind: types::kind_of(state.entity_type).ok_or(Dropped::Irrelevant)?,
        label: LabelParts { name, r#type, ..LabelParts::default() }.into(),
        lifetime: TIMEOUT,
    };
    Ok(Heard { id, stamp, sighting: Some(sighting) })
}

fn velocity(state: &EntityState) -> Vector {
    const STATIC: u8 = 1;
    let given = state.entity_linear_velocity;
    let given =
        [given.first_vector_component, given.second_vector_component, given.third_vector_component];
    match u8::from(state.dead_reckoning_parameters.algorithm) {
        _ if u32::from(&state.entity_appearance) & FROZEN != 0 => [0.0; 3],
        STATIC => [0.0; 3],
        6..=9 => earth::from_body_axes(state.entity_orientation, given.map(f64::from)),
        _ => given.map(f64::from),
    }
}

#[cfg(test)]
mod tests {
    use super::{ENTITY_STATE_BYTES, Identity, PARAMETER_BYTES, PARAMETER_COUNT_AT, decode};

    #[test]
    fn nothing_in_a_pdus_variable_parameters_is_taken_for_another_pdu() {
        // A Signal PDU that promises a database's index and has no data, at which `dis-rs` panics.
        let mut signal = [0; 32];
        (signal[0], signal[2], signal[20]) = (7, 26, 0xC0);
        for (record_type, count) in (0..=5).flat_map(|it| (2..=u8::MAX).map(move |n| (it, n))) {
            let mut pdu = vec![0; ENTITY_STATE_BYTES];
            (pdu[0], pdu[2], pdu[PARAMETER_COUNT_AT]) = (7, 1, count);
            pdu.extend(vec![record_type; PARAMETER_BYTES * usize::from(count) - signal.len()]);
            pdu.extend(signal);
            let heard = decode(&pdu, Identity { exercise: 0, site: 1, application: 1 });
            assert_eq!(Vec::from_iter(heard.map(|it| it.unwrap().id)), ["0:0:0"]);
        }
    }
}
