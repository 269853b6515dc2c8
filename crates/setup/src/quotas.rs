//! The quotas that whoever makes a world may choose in place of the defaults, and defaults that fit small links.

use std::collections::BTreeSet;

use baton_protocol::{AgencyId, Charter, Edition, Quotas, RegionId, ServerId, World};
use serde::Deserialize;

/// 50 Mbit/s. On a link that has this much for each fault, the leaders' own limits keep an agency from filling it.
pub const AMPLE_BYTES_PER_S: u64 = 6_250_000;

/// What the servers of one agency host.
#[derive(Clone, Copy, Debug)]
pub struct Hosting {
    regions: u64,
    /// Each patch lends its own allowance, and the patches stay those of the charter wherever their seats go.
    pub allowances: u64,
}

impl Hosting {
    /// `first_groups` has the charter's group for each region that the agency hosts.
    fn of<'a>(first_groups: impl Iterator<Item = &'a [ServerId]>) -> Self {
        let groups = Vec::from_iter(first_groups);
        Self { regions: groups.len() as u64, allowances: BTreeSet::from_iter(groups).len() as u64 }
    }

    pub fn under(world: &World, edition: &Edition, agency: AgencyId) -> Self {
        let is_hosted = |region: &RegionId| {
            edition.group(*region).iter().any(|server| edition.agency_of(*server) == agency)
        };
        Self::of(world.region_ids().filter(is_hosted).map(|it| world.first_edition().group(it)))
    }

    /// The bytes a second that its link must have, so that f agencies which use all of these rates in every
    /// region fill no more than half of it. `None` if it has them, or is ample.
    pub fn needs_beyond(self, link: u64, f: u64, quotas: Quotas) -> Option<u64> {
        let own = u64::from(quotas.command_bytes_per_s) + u64::from(quotas.motion_bytes_per_s);
        let lent = self.allowances * u64::from(quotas.patch_bytes_per_s);
        let needed = 2 * f * (self.regions * own + lent);
        (link < f * AMPLE_BYTES_PER_S && needed > link).then_some(needed)
    }
}

/// Lowers the rates in proportion, until no link [needs more](Hosting::needs_beyond). `links` has the bytes a
/// second of each agency that declares one.
pub fn fit_to_links(
    quotas: Quotas,
    charter: &Charter,
    links: impl IntoIterator<Item = (AgencyId, u64)>,
) -> Quotas {
    let fit = |quotas: Quotas, (agency, link): (AgencyId, u64)| {
        let groups = charter.regions.iter().map(|region| &region.servers[..]);
        let hosting =
            Hosting::of(groups.filter(|group| {
                group.iter().any(|it| charter.servers[it.index()].agency == agency)
            }));
        let Some(needed) = hosting.needs_beyond(link, charter.f.into(), quotas) else {
            return quotas;
        };
        with_rates(quotas, |rate| (rate * link).div_ceil(needed))
    };
    links.into_iter().fold(quotas, fit)
}

/// Lowers each of the rates that a link must carry.
pub fn with_rates(quotas: Quotas, lower: impl Fn(u64) -> u64) -> Quotas {
    let cut = |rate: u32| lower(rate.into()).min(rate.into()) as u32;
    Quotas {
        command_bytes_per_s: cut(quotas.command_bytes_per_s),
        motion_bytes_per_s: cut(quotas.motion_bytes_per_s),
        patch_bytes_per_s: cut(quotas.patch_bytes_per_s),
        ..quotas
    }
}

/// Each is as in [`Quotas`], and applies to every agency.
#[derive(Clone, Copy, Debug, Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ChosenQuotas {
    pub entities_max: Option<u32>,
    pub held_bytes_max: Option<u32>,
    pub records_max: Option<u32>,
    pub commands_max: Option<u32>,
    pub command_bytes_per_s: Option<u32>,
    pub motion_bytes_per_s: Option<u32>,
    pub motion_bytes_per_tick: Option<u32>,
    pub patch_bytes_per_s: Option<u32>,
}

impl ChosenQuotas {
    /// With the defaults wherever nothing was chosen.
    pub fn or_defaults(self) -> Quotas {
        self.or(Quotas::DEFAULT)
    }

    pub fn or(self, default: Quotas) -> Quotas {
        Quotas {
            entities_max: self.entities_max.unwrap_or(default.entities_max),
            held_bytes_max: self.held_bytes_max.unwrap_or(default.held_bytes_max),
            records_max: self.records_max.unwrap_or(default.records_max),
            commands_max: self.commands_max.unwrap_or(default.commands_max),
            command_bytes_per_s: self.command_bytes_per_s.unwrap_or(default.command_bytes_per_s),
            motion_bytes_per_s: self.motion_bytes_per_s.unwrap_or(default.motion_bytes_per_s),
            motion_bytes_per_tick: self
                .motion_bytes_per_tick
                .unwrap_or(default.motion_bytes_per_tick),
            patch_bytes_per_s: self.patch_bytes_per_s.unwrap_or(default.patch_bytes_per_s),
        }
    }
}
