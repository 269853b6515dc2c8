//! The world's clock, as one ordered log. `docs/clock.md` has the rules.
//!
//! Agencies sign a `motion`, and the `council` decides it in an `entry`. Each entry holds the whole
//! state of the clock, so the newest is all that anyone needs. A `frontier` tells the council how far
//! the regions have got, and `state` is what a server or a client goes by. `spread` gets an entry to them.

mod annex;
mod certified;
mod council;
mod entry;
mod founding;
mod frontier;
mod lease;
mod motion;
mod signatures;
mod spread;
mod standing_order;
mod state;
mod testimony;

pub use self::{
    annex::Annex,
    certified::{CertifiedEntry, EntryProof},
    council::{COUNCIL, COUNCIL_SEATS_MAX, Council},
    entry::{Agenda, ClockEntry, Decision},
    founding::{Founding, SignedFounding},
    frontier::Frontier,
    lease::Lease,
    motion::{ClockMotion, SignedMotion},
    signatures::Signatures,
    spread::{ENTRY_AWAITED, EntrySources, LEASE_MARGIN_US, Rank},
    standing_order::StandingOrder,
    state::ClockState,
    testimony::{Attested, Overruns, Sightings, Testimony},
};
