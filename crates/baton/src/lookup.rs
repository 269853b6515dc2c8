//! From a name to the one entity that has it now.

use std::time::Duration;

use anyhow::{Context, Result, bail};
use baton_client::{Client, Found, LabelFilter};
use baton_protocol::{AgencyId, Entity, Name, RegionId};

use crate::{output::listed, view::agency_name};

const NAMESAKES_LISTED: usize = 10;

pub struct Lookup<'a> {
    pub client: &'a Client,
    pub regions: Vec<RegionId>,
    /// `None` for any.
    pub agency: Option<AgencyId>,
    pub timeout: Duration,
}

/// What an agency must be to an entity, for an order to apply to it.
#[derive(Clone, Copy)]
pub enum Tie {
    Any,
    /// It has borrowed the entity, or owns it and has not lent it.
    Keeper,
    Owner,
    /// It owns the entity, and has not lent it.
    OwnKeeper,
    Offeree,
    /// It is on either side of a loan or an offer.
    Loan,
}

impl Lookup<'_> {
    /// Those with the tie come first. Otherwise another agency could make a name ambiguous, by offering
    /// a namesake, or by renaming what it has borrowed.
    pub fn bearer_of(&self, name: &Name, tie: Tie) -> Result<Found> {
        let filter = LabelFilter { names: vec![name.clone()], ..LabelFilter::default() };
        let found = self.client.find_labelled(&filter, &self.regions, self.timeout);
        let (tick, mut all) =
            found.context("a name needs every region where it may be; an id does not")?;
        let is_any_tied = all.iter().any(|it| self.has(tie, &it.listed.entity));
        all.retain(|it| self.has(if is_any_tied { tie } else { Tie::Any }, &it.listed.entity));
        let (name, whose): (&str, _) = (name, |agency| agency_name(self.client.world(), agency));
        match all.len() {
            1 => Ok(all.remove(0)),
            0 => {
                let of = self.agency.map(|it| format!(" of {}", whose(it))).unwrap_or_default();
                bail!("no entity{of} is named {name:?} at tick {tick}")
            }
            count => {
                let some = all.iter().take(NAMESAKES_LISTED).map(|it| &it.listed.entity);
                let some = listed(some.map(|it| format!("{} of {}", it.id, whose(it.agency))));
                bail!("{count} entities are named {name:?}, so give an id, such as {some}")
            }
        }
    }

    fn has(&self, tie: Tie, entity: &Entity) -> bool {
        let edition = self.client.world().edition();
        let is_us = |it| self.agency.is_none_or(|us| us == edition.commander_of(it));
        match tie {
            Tie::Any => self.has(Tie::Owner, entity) || self.has(Tie::Loan, entity),
            Tie::Keeper => is_us(entity.keeper()),
            Tie::Owner => is_us(entity.agency),
            Tie::OwnKeeper => is_us(entity.agency) && is_us(entity.keeper()),
            Tie::Offeree => entity.offered_to().is_some_and(is_us),
            Tie::Loan => {
                entity.extras.loan.is_some_and(|it| is_us(entity.agency) || is_us(it.to()))
            }
        }
    }
}
