//! Executing the inputs of a heavy block a slice at a time, before it is built or judged.
//!
//! This only gives the regions a head start. Whatever block is then staged gets the header that it would
//! have got without.

use baton_protocol::Inputs;

use super::Patch;
use crate::{
    message::{BlockOutline, CrewOutline},
    replica::Running,
    tuning::SLICES_OF_A_SKETCH,
    turn::Weight,
};

impl Patch {
    pub(super) fn sketch_bytes(&self) -> usize {
        self.replicas[0].me.sketch_bytes
    }

    /// What a block of these parts will weigh, judging by the last.
    pub fn expected_weight(&self, parts: &[Inputs]) -> Weight {
        self.weight.of_next(parts)
    }

    /// Whether these parts take so long that our mates should execute them beside us. A bet may be lost
    /// meanwhile, and a step of an amendment is judged only with its block.
    pub fn is_worth_a_sketch(&self, parts: &[Inputs]) -> bool {
        self.expected_weight(parts).bytes >= self.sketch_bytes()
            && self.running().zip(parts).all(|(it, inputs)| {
                inputs.amending.is_none() && it.mempool.bets_in(inputs).next().is_none()
            })
    }

    /// Has each region begin its part, on top of the pinned block if it `is_ahead`, or else on its tip. Returns false if
    /// one cannot, or would have to give up a block that it has executed.
    pub fn begin_sketch(&mut self, is_ahead: bool, parts: &[Inputs]) -> bool {
        self.running().all(|it| it.chain.executed()[usize::from(is_ahead)].is_none())
            && self.running_mut().zip(parts).all(|(it, inputs)| it.chain.begin_sketch(inputs))
    }

    /// Names the parts that have been begun. Its headers have no results.
    pub fn outline_of_sketch(&self, parts: &[Inputs]) -> CrewOutline {
        let outline = |(it, inputs): (&Running, &Inputs)| BlockOutline {
            header: it.chain.region().blank_header(inputs),
            outline: inputs.outline(),
        };
        CrewOutline::new(self.running().zip(parts).map(outline), 0)
    }

    /// Executes some more of the sketch, and returns whether any may be left.
    pub fn play_slice(&mut self) -> bool {
        let (mut bytes, enough) = (0, self.sketch_bytes() / SLICES_OF_A_SKETCH);
        for running in self.running_mut() {
            while let Some(played) = running.chain.play_sketch() {
                bytes += played;
                if bytes >= enough {
                    return true;
                }
            }
        }
        false
    }
}
