//! `baton trust-disk`.

use std::process::ExitCode;

use anyhow::Result;

use crate::own_server::ServerPaths;

/// A last resort: let a stopped server vote again in groups that lost more than f disks
#[derive(clap::Args)]
#[command(after_help = "\
Such a group has halted, safely, because too few of its servers remember their votes. This one may
then contradict a vote that it has forgotten, so follow the procedure in docs/operating.md.")]
pub struct TrustDisk {
    #[command(flatten)]
    server: ServerPaths,
    /// Confirm that the groups' other operators have agreed
    #[arg(long, required = true)]
    agreed: bool,
}

impl TrustDisk {
    pub fn run(self) -> Result<ExitCode> {
        let server = self.server.open()?;
        let trusted =
            server.with_disk(|disk| baton_server::trust_disk(&server.world, &server.key, disk))?;
        for (region, height) in &trusted {
            println!("region {region}: it will vote above height {height}");
        }
        println!("{} votes again in {} regions", server.name(), trusted.len());
        Ok(ExitCode::SUCCESS)
    }
}
