//! A certified block, as the proof of something that it holds.

use std::fmt;

use baton_protocol::*;
use serde::Serialize;

use super::ServerView;
use crate::output::listed;

#[derive(Serialize)]
pub struct CertificateView {
    region: RegionId,
    tick: Tick,
    height: Height,
    round: Round,
    header: Hash,
    signers: Vec<ServerView>,
    /// The encoded `CertifiedBlock`, in hex, which anyone can check with the world file.
    block: String,
}

impl CertificateView {
    pub fn new(world: &World, block: &CertifiedBlock, tick: Tick) -> Self {
        let Commit { header, certificate } = &*block.commit;
        let signers = block.commit.signers(world);
        Self {
            region: header.region,
            tick,
            height: header.height,
            round: certificate.round,
            header: header.hash(),
            signers: signers.into_iter().map(|server| ServerView::new(world, server)).collect(),
            block: hex::encode(encode(block)),
        }
    }
}

impl fmt::Display for CertificateView {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { region, tick, header, signers, .. } = self;
        write!(
            f,
            "region {region}, tick {tick}, header {header:.12}, signed by {}",
            listed(signers)
        )
    }
}
