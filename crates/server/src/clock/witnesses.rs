//! Collects servers' signed words of one kind, until f+1 of a group make a proof.

use baton_protocol::{Attested, Frontier, ServerId, Testimony, World};

#[derive(Default)]
pub(crate) struct Witnesses<T> {
    /// The newest word of each server that has been heard.
    heard: Testimony<T>,
    /// The highest figure that those prove, and its proof.
    pub proven: (T, Testimony<T>),
    /// Our own newest word, which may have no second yet.
    pub own: (T, Testimony<T>),
}

impl<T: Attested> Witnesses<T> {
    pub fn word_of(&self, server: ServerId) -> T {
        self.heard.0.get(&server).map_or(T::default(), |(figure, _)| *figure)
    }

    /// Those of these that could prove a higher figure, up to `most`.
    pub fn news_in(&self, mut words: Testimony<T>, most: T) -> Testimony<T> {
        words.0.retain(|server, (figure, _)| {
            self.word_of(*server).max(self.proven.0) < *figure && *figure <= most
        });
        words
    }

    /// The figure that would be proven if we held this frontier.
    pub fn proven_for(&self, world: &World, frontier: &Frontier) -> T {
        let with_roster = |_| self.heard.proof_for(world, Some(frontier)).0;
        frontier.former_roster(world).map_or(self.proven.0, with_roster)
    }

    /// Takes news that has been checked. Returns whether a higher figure is proven now.
    pub fn add(&mut self, world: &World, frontier: Option<&Frontier>, news: Testimony<T>) -> bool {
        let before = self.proven.0;
        self.heard.0.extend(news.0);
        self.proven = self.heard.proof_for(world, frontier);
        self.proven.0 > before
    }
}
