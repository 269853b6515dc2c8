//! Who is proven to have lied.

use baton_protocol::*;

use crate::{
    Breach, Conviction,
    log::{Log, Site},
};

pub const FORK: &str = "fork";

impl Conviction {
    pub(crate) fn new(
        world: &World,
        kind: OffenceKind,
        region: RegionId,
        servers: Vec<ServerId>,
    ) -> Self {
        let agencies = servers
            .iter()
            .map(|s| world.edition().agency(world.edition().agency_of(*s)).name.clone());
        let (offence, meaning) = (kind.name(), kind.meaning());
        Self { offence, meaning, region, agencies: agencies.collect(), servers }
    }

    /// Reports a fork as a violation. Other lies are only noted, since a group tolerates them, but
    /// a fork means that the group has failed.
    pub(crate) fn report_fork(&self, header: &Header, log: &mut Log) {
        let culprits = self.servers.iter().zip(&self.agencies);
        let culprits: Vec<_> = culprits.map(|(id, of)| format!("server {id} of {of}")).collect();
        let signers = match culprits.as_slice() {
            [] => "they are not of one round, so their signers are not proven guilty".into(),
            culprits => format!("both are signed by {}", culprits.join(", ")),
        };
        let message = format_args!("the header at height {} has a certified rival", header.height);
        let site = Site::at(header.region, header.first_tick);
        log.report(Breach::Fork, site, format_args!("{message}: {signers}"));
    }
}
