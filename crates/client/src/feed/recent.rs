//! The commits that a region's feed has lately verified, which show a fork if a rival of one comes.

use std::{collections::VecDeque, sync::Arc};

use baton_protocol::{Commit, Hashed, Header, Height};

use crate::tuning::RECENT_COMMITS;

/// In order of height.
#[derive(Default)]
pub(super) struct Recent(VecDeque<Arc<Commit>>);

impl Recent {
    pub fn add(&mut self, commit: &Arc<Commit>) {
        if let Err(place) = self.place_of(commit.header.height) {
            self.0.insert(place, commit.clone());
            if self.0.len() > RECENT_COMMITS {
                self.0.pop_front();
            }
        }
    }

    pub fn newest(&self) -> Option<&Arc<Commit>> {
        self.0.back()
    }

    /// Colluders may leave out heights, so two branches need share only ticks.
    pub fn rival_of(&self, header: &Hashed<Header>) -> Option<Arc<Commit>> {
        if let Ok(place) = self.place_of(header.height) {
            return Some(&self.0[place]).filter(|it| it.header.hash() != header.hash()).cloned();
        }
        let newer = self.0.iter().rev().take_while(|it| it.header.last_tick >= header.first_tick);
        newer.last().filter(|it| it.header.rivals(header)).cloned()
    }

    /// The commit just before this header, if that names another as its parent.
    pub fn disowned_by(&self, header: &Header) -> Option<&Arc<Commit>> {
        let (Ok(place) | Err(place)) = self.place_of(header.height);
        let before = &self.0[place.checked_sub(1)?];
        let is_next = before.header.height.next() == header.height
            || before.header.last_tick.next() == header.first_tick;
        (is_next && before.header.hash() != header.parent).then_some(before)
    }

    /// It searches from the newest, since nearly every header is newer still, and old commits are in no cache.
    fn place_of(&self, height: Height) -> Result<usize, usize> {
        match self.0.iter().rposition(|it| it.header.height <= height) {
            Some(place) if self.0[place].header.height == height => Ok(place),
            before => Err(before.map_or(0, |place| place + 1)),
        }
    }
}
