//! `baton trust-disk`.

use std::process::ExitCode;

use anyhow::{Result, ensure};
use baton_protocol::RegionId;
use baton_server::{Trust, trust_disk, trust_moved_disk};
use baton_transport::now;

use crate::{output::say, own_server::ServerPaths};

const WARNING: &str = "\
A server that has lost its disk has forgotten its votes. This makes it vote all the same, so it may
contradict itself, exactly as a liar would. It cannot be undone.

  - Use it only for a group that has halted because more than f of its servers lost their disks.
    With f or fewer, start them on empty folders, and they rejoin by themselves.
  - Of k lost disks in a group, trust k - f AND NO MORE. The others then rejoin safely.
  - It votes only once f+1 peers that have kept their disks are running. With fewer, the lost disks
    may have had the only copies of acknowledged commands, so the group stays halted.
  - With more than f trusted or lying servers in one group, acknowledged commands can be lost and
    entities duplicated, and the region's borders can be severed for good.

Agree with the group's other operators on which servers to trust, following docs/operating.md.";

/// Nothing in a folder tells a backup from a move, so only the operator can catch that mistake.
const IF_A_BACKUP: &str = "\
warning: if this is a copy, and the server has run since it was made, do NOT start it: empty the folder first.
On a backup it may contradict its own votes, exactly as a liar would.";

/// Let a stopped server vote again in halted groups: its disk is whole, or they lost more than f
#[derive(clap::Args)]
#[command(after_help = WARNING)]
pub struct TrustDisk {
    /// The halted regions in which this server is to be trusted
    #[arg(required_unless_present_any = ["moved", "council"], value_name = "REGION")]
    regions: Vec<RegionId>,
    /// Trust it in the control plane, when that alone has lost too many disks
    #[arg(long, conflicts_with_all = ["regions", "moved"])]
    council: bool,
    #[command(flatten)]
    server: ServerPaths,
    // This revives a halted group. With two disks of four lost and one trusted, 15 runs of 15 were
    // healthy again in 1.0 to 5.1 s. It is off because a trusted server is one of the f faults:
    // with three lost, two trusted and the survivor behind, every region forked in all four runs.
    // Turn it on only once the operators have agreed on k - f of the k lost disks. See
    // journal/lost-disks.md.
    /// Confirm that the groups' other operators have agreed
    #[arg(long)]
    agreed: bool,
    // With this a group goes on though more than 2f of its disks are lost. It is off because those may
    // have certified blocks that no survivor has, and nothing can then tell. Turn it on only if the
    // exercise can bear that. See journal/bugs/K100-trusted-disks-lose-blocks.md.
    /// Vote even if f or fewer peers have kept their disks. Acknowledged commands that those lack are
    /// then LOST, and no server can tell
    #[arg(long, conflicts_with = "moved")]
    accept_loss: bool,
    // With this a copied or doubtful disk votes in full without rejoining, so a group goes on though
    // more than f were moved at once, or lost power while a mate was dead. The gain was not measured. It is off because a backup looks the same, and on
    // one a server may contradict its own votes. Turn it on only for a folder that has all
    // that its server wrote. See journal/old-disks.md.
    /// Say instead that the data folder is whole: it only lost power, or it was copied after the
    /// server's last stop and the original will never be started again. That is safe on any number of
    /// servers. Never say it of a backup or a snapshot
    #[arg(long, conflicts_with_all = ["regions", "agreed"])]
    moved: bool,
}

impl TrustDisk {
    pub fn run(self) -> Result<ExitCode> {
        if self.moved {
            return self.trust_move();
        }
        ensure!(self.agreed, "nothing was changed.\n\n{WARNING}\nThen add --agreed.");
        let (server, regions) = (self.server.open()?, self.regions);
        let data = server.data.display();
        ensure!(server.data.is_dir(), "there is no folder {data}: first let the server catch up");
        let trust = if self.accept_loss { Trust::AcceptingLoss } else { Trust::WithoutLoss };
        let heights = server.with_disk(|disk| {
            trust_disk(&server.world, &server.key, disk, &regions, trust, now())
        })?;
        if self.council {
            say(format!("{} will vote in the control plane", server.name()))?;
        }
        for (region, height) in regions.iter().zip(heights) {
            say(format!("{} will vote in region {region}, above height {height}", server.name()))?;
        }
        if trust == Trust::WithoutLoss {
            let needed = server.world.f() + 1;
            say(format!(
                "it stays `rejoining` until it hears {needed} peers that have kept their disks"
            ))?;
            let seats = server.world.edition().council().witnesses();
            if seats > needed {
                say(format!(
                    "in the control plane, a trusted server must hear {seats} such servers"
                ))?;
            }
        }
        say(format!(
            "if `baton status` then names it as a liar for signing twice, have it pardoned: \
             `baton amend propose pardon {}`",
            server.id
        ))?;
        Ok(ExitCode::SUCCESS)
    }

    fn trust_move(self) -> Result<ExitCode> {
        let server = self.server.open()?;
        ensure!(server.data.is_dir(), "there is no folder {}", server.data.display());
        let forgotten =
            server.with_disk(|disk| trust_moved_disk(&server.world, &server.key, disk, now()))?;
        say(format!("{} takes its data folder for the original", server.name()))?;
        say(IF_A_BACKUP)?;
        for region in forgotten {
            say(format!("it has forgotten its votes in region {region}, and must still rejoin"))?;
        }
        Ok(ExitCode::SUCCESS)
    }
}
