//! What the mates have said about one gap, and so whether any of them can fill it.
//!
//! Only a mate's own word shows that it lacks something, and f of them may lie. So a gap is hopeless
//! at once only if every mate has refused. If 2f have, the others may be dead, slow or lying. A client
//! cannot wait for them for ever. An operator can for as long as one of them is out of reach, because
//! no disk may be replaced then in any case.

use std::collections::BTreeSet;

use baton_protocol::*;

use crate::{
    store::{Missing, Prospect},
    tuning::backfill::{DOUBTFUL_AFTER, HOPELESS_AFTER},
};

pub(super) struct Inquiry {
    pub missing: Missing,
    /// A refusal from any other mate is a late answer to an earlier question.
    asked: BTreeSet<ServerId>,
    refused: BTreeSet<ServerId>,
    /// The offsets of the chunks, or of the pieces of a long block, that have come.
    parts: BTreeSet<u64>,
    /// When a mate was last asked for the first time, or gave something new.
    last_news: Moment,
    /// When a mate was last out of reach.
    last_cut: Moment,
}

impl Inquiry {
    pub fn new(missing: Missing) -> Self {
        let (asked, refused, parts, last_news, last_cut) = Default::default();
        Self { missing, asked, refused, parts, last_news, last_cut }
    }

    pub fn on_asked(&mut self, now: Moment, mate: ServerId) {
        if self.asked.insert(mate) {
            self.last_news = now;
        }
    }

    pub fn on_refusal(&mut self, mate: ServerId) {
        self.refused.extend(self.asked.get(&mate));
    }

    pub fn on_part(&mut self, now: Moment, offset: u64) {
        if self.parts.insert(offset) {
            self.last_news = now;
        }
    }

    pub fn on_cut(&mut self, now: Moment) {
        self.last_cut = now;
    }

    pub fn prospect(&self, now: Moment, mates: usize, f: usize) -> Prospect {
        if self.refused.len() >= mates {
            Prospect::Hopeless
        } else if self.refused.len() < 2 * f || now < self.last_news + DOUBTFUL_AFTER {
            Prospect::Open
        } else if now < self.last_news.max(self.last_cut) + HOPELESS_AFTER {
            Prospect::Doubtful
        } else {
            Prospect::Hopeless
        }
    }
}
