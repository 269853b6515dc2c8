//! The proofs of lies that a proposer brings before the council, so that it logs their convictions.

use baton_protocol::{CHARGES_MAX, CONVICTIONS_BYTES_MAX, Evidence, OffenceKind, encoded_len};

use super::Chamber;

pub(super) fn to_bring(chamber: &Chamber) -> Vec<Evidence> {
    let most = if knows_retired_keys(chamber) { CHARGES_MAX } else { 0 };
    let mut bytes = 0;
    let fits = |proof: &&Evidence| {
        bytes += encoded_len(*proof);
        bytes <= CONVICTIONS_BYTES_MAX
    };
    chamber.charges.iter().take(most).take_while(fits).cloned().collect()
}

pub(super) fn are_sound(chamber: &mut Chamber, charges: &[Evidence]) -> bool {
    charges.is_empty()
        || (charges.len() <= CHARGES_MAX
            && knows_retired_keys(chamber)
            && charges.iter().all(|it| it.verify(chamber.verifier).is_ok()))
}

/// V2: whether we have a proof to bring that an amendment could void. We then neither propose nor prevote one,
/// or a lying proposer could have it enacted first. Each liar can delay it so by one entry.
pub(super) fn come_first(chamber: &Chamber) -> bool {
    to_bring(chamber).iter().any(|it| it.kind() != OffenceKind::Equivocation)
}

/// V2: a seat that has skipped the entry which enacted an amendment would believe the keys that it retired.
fn knows_retired_keys(chamber: &Chamber) -> bool {
    chamber.world.edition().id() >= chamber.entry.enacted
}
