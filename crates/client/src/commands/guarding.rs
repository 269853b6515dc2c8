//! What decides the guard of each copy of one command.

use baton_protocol::{Guard, Moment, RegionId, Tick};

use crate::{
    Caller,
    guards::{Knowledge, Refusal},
};

/// A bare command has none until it is refused.
pub(crate) enum Guarding {
    /// A bulletin's rows are refused one by one, and go into another.
    Fixed(Guard),
    Of {
        caller: Caller,
        /// With when it was read.
        refusal: Option<(Refusal, Moment)>,
    },
}

impl Guarding {
    pub fn of(caller: Caller) -> Option<Box<Self>> {
        (caller != Caller::Bare).then(|| Self::Of { caller, refusal: None }.into())
    }

    pub(super) fn guard(&self, region: RegionId, knowledge: &Knowledge) -> Option<Guard> {
        match *self {
            Self::Fixed(guard) => Some(guard),
            Self::Of { caller, refusal } => knowledge.guard(caller, refusal.map(|it| it.0), region),
        }
    }

    pub(super) fn caller(&mut self) -> Option<&mut Caller> {
        if let Self::Of { caller, .. } = self { Some(caller) } else { None }
    }

    pub(super) fn on_refused(&mut self, (tick, now): (Tick, Moment), knowledge: &Knowledge) {
        if let Self::Of { refusal, .. } = self {
            *refusal = Some((knowledge.refusal(tick, refusal.map(|(it, _)| it.first)), now));
        }
    }

    /// Its caller and the time of its refusal, if that caller has not been heard from since.
    pub(super) fn unheard(&self) -> Option<(Caller, Moment)> {
        let Self::Of { caller, refusal: Some((refusal, at)) } = *self else { return None };
        (!caller.is_heard_since(refusal.known)).then_some((caller, at))
    }
}
