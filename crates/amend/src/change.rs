//! The changes that an operator can ask for, and the amendments that make each.

use std::cmp::Reverse;

use anyhow::{Context, Result, ensure};
use baton_protocol::{
    Agency, AgencyId, Amendment, AmendmentError, Clause, Edition, PublicKey, Quotas, RegionId,
    ServerId, World,
};
use baton_setup::Draft;

use crate::{Conditions, REFUSED, relocation, review::newly_seatless_stewards, seating};

#[derive(Clone, Debug)]
pub struct NewServer {
    pub key: PublicKey,
    pub address: String,
}

#[derive(Clone, Debug)]
pub enum Change {
    /// All the seats of each server are promised to a new one of the same agency.
    Replace {
        servers: Vec<(ServerId, NewServer)>,
        /// They are given instead, so the old key is retired even if the new server never starts.
        is_urgent: bool,
    },
    AddServer(AgencyId, NewServer),
    Address(ServerId, String),
    /// Up to f seats of each region go from the busiest servers to the idlest.
    Move {
        regions: Vec<RegionId>,
        from: Option<ServerId>,
        to: Option<ServerId>,
    },
    /// All of a region's seats go to the servers of another region, or else to the least loaded.
    Relocate {
        region: RegionId,
        beside: Option<RegionId>,
    },
    Steward(AgencyId, Vec<RegionId>),
    /// Its servers are promised their share of the seats.
    Admit(Agency, Vec<NewServer>),
    /// Its seats go to the idlest servers.
    Expel {
        agency: AgencyId,
        heir: AgencyId,
    },
    Rekey(AgencyId, PublicKey),
    Quotas(AgencyId, Quotas),
    Pardon(Vec<ServerId>),
}

impl Change {
    /// An agency that is left with no seat also hands over the regions that it was steward of.
    pub fn draft(&self, world: &World, conditions: &Conditions) -> Result<Draft> {
        let (mut edition, mut steps) = (world.edition().clone(), Vec::new());
        for clauses in self.steps(world, conditions)? {
            let mut amendment = Amendment::to(&edition, clauses);
            if !matches!(self, Self::Steward(..)) {
                let after = edition.after(&amendment, world.f()).context(REFUSED)?;
                let heirs = newly_seatless_stewards(&edition, &after);
                amendment
                    .clauses
                    .extend(heirs.map(|(region, agency)| Clause::Steward { region, agency }));
            }
            edition = edition.after(&amendment, world.f()).context(REFUSED)?;
            steps.push(Draft::new(amendment));
        }
        Draft::in_steps(steps.into_iter()).context("the region is on those servers already")
    }

    /// The clauses of each amendment.
    fn steps(&self, world: &World, conditions: &Conditions) -> Result<Vec<Vec<Clause>>> {
        let edition = world.edition();
        Ok(vec![match self.clone() {
            Self::Replace { servers, is_urgent } => {
                servers.iter().try_for_each(|(server, _)| active(edition, *server).map(drop))?;
                seating::replacing(edition, servers, is_urgent || !edition.plays_format11())
            }
            Self::AddServer(agency, NewServer { key, address }) => {
                vec![Clause::AddServer { agency, key, address }]
            }
            Self::Address(server, address) => {
                vec![Clause::Address { server: active(edition, server)?, address }]
            }
            Self::Move { regions, from, to } => {
                let (mut seats, then) = (Vec::new(), edition.as_promised(world.f(), |_| true));
                for region in regions {
                    let mut leavers = edition.group(known(world, region)?).to_vec();
                    leavers.retain(|server| from.is_none_or(|from| from == *server));
                    ensure!(!leavers.is_empty(), "that server is not in region {region}'s group");
                    let is_leaving = |it: ServerId| then.seat_of(region, it).is_none();
                    leavers
                        .sort_by_key(|it| (is_leaving(*it), Reverse(then.hosted_by(*it).count())));
                    seats.extend(leavers.into_iter().take(world.f()).map(|it| (region, it)));
                }
                let to = to.map(|to| active(edition, to)).transpose()?;
                seating::moving(
                    world,
                    seats,
                    &to.map_or(conditions.sound.clone(), |to| [to].into()),
                )?
            }
            Self::Relocate { region, beside } => {
                let region = known(world, region)?;
                let servers = match beside {
                    Some(other) => edition.group(known(world, other)?).to_vec(),
                    None => relocation::least_loaded(world, conditions, region)
                        .context("too few agencies have a server that answers")?,
                };
                return Ok(relocation::steps(world, conditions, region, &servers));
            }
            Self::Steward(agency, regions) => {
                regions.into_iter().map(|region| Clause::Steward { region, agency }).collect()
            }
            Self::Admit(agency, servers) => {
                [vec![Clause::Admit(agency)], seating::admitting(world, servers)].concat()
            }
            Self::Expel { agency, heir } => expelling(world, conditions, agency, heir)?,
            Self::Pardon(servers) => {
                let pardon = |server| active(edition, server).map(Clause::Pardon);
                servers.into_iter().map(pardon).collect::<Result<_>>()?
            }
            Self::Rekey(agency, key) => vec![Clause::Rekey { agency, key }],
            Self::Quotas(agency, quotas) => {
                ensure!(edition.agency(agency).quotas != quotas, "it has those quotas already");
                vec![Clause::Quotas { agency, quotas }]
            }
        }])
    }
}

fn expelling(
    world: &World,
    conditions: &Conditions,
    agency: AgencyId,
    heir: AgencyId,
) -> Result<Vec<Clause>> {
    ensure!(agency != heir, "an agency cannot be its own heir");
    let edition = world.edition();
    let is_theirs = |server: &ServerId| edition.agency_of(*server) == agency;
    let leavers = edition.server_ids().filter(is_theirs);
    let seats = leavers.flat_map(|it| edition.hosted_by(it).map(move |region| (region, it)));
    let others = conditions.sound.iter().copied().filter(|it| !is_theirs(it)).collect();
    let mut clauses = seating::moving(world, seats, &others).with_context(|| {
        format!(
            "its groups need {} other agencies with servers: if need be, admit one first",
            world.group_size()
        )
    })?;
    // These change nothing, unless it claims the seats that it was promised before this is enacted.
    let promised = edition.promises().filter(|(.., to)| is_theirs(to) && edition.plays_format12());
    clauses.extend(promised.filter_map(|(region, seat, _)| {
        let server = edition.server_at(region, seat).filter(|it| !is_theirs(it))?;
        Some(Clause::Reseat { region, seat, server })
    }));
    clauses.push(Clause::Expel { agency, heir });
    Ok(clauses)
}

fn known(world: &World, region: RegionId) -> Result<RegionId> {
    ensure!(world.has_region(region), AmendmentError::NoSuchRegion(region));
    Ok(region)
}

fn active(edition: &Edition, server: ServerId) -> Result<ServerId> {
    ensure!(server.index() < edition.servers().len(), AmendmentError::NoSuchServer(server));
    ensure!(!edition.is_retired(server), "server {server} is retired");
    Ok(server)
}
