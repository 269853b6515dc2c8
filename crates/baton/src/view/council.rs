//! How the council's seats stand, and whether they make a quorum.

use std::fmt;

use baton_client::Report;
use baton_protocol::{Council, ServerId, Standing, World};
use serde::Serialize;

use super::ServerView;

#[derive(Serialize)]
pub struct CouncilRow {
    /// Without one the clock cannot be changed, and the regions stop when their lease ends.
    pub quorum: bool,
    seats: Vec<CouncilSeat>,
}

#[derive(Serialize)]
struct CouncilSeat {
    #[serde(flatten)]
    server: ServerView,
    /// Null if it did not answer.
    standing: Option<Standing>,
}

impl CouncilRow {
    pub fn new(world: &World, council: &Council, reports: &[(ServerId, Option<Report>)]) -> Self {
        let seat = |server: &ServerId| {
            let report = reports.iter().find(|(id, _)| id == server).and_then(|it| it.1.as_ref());
            let standing = report.and_then(|report| report.council);
            CouncilSeat { server: ServerView::new(world, *server), standing }
        };
        let seats = Vec::from_iter(council.servers().iter().map(seat));
        // A newcomer that is catching up has only yet to hear that it sits.
        let voters = seats
            .iter()
            .filter_map(|it| it.standing)
            .filter(|it| it.votes() || *it == Standing::CatchingUp);
        Self { quorum: council.count(voters.map(|it| it == Standing::Doubtful)).is_met(), seats }
    }

    /// The doubtful seats, if the council would have a quorum but for their doubt and its lost disks.
    pub fn halted_by_doubt(&self, world: &World) -> impl Iterator<Item = ServerView> {
        let could_vote = |it: Standing| it.votes() || it == Standing::Rejoining;
        let voters = self.seats.iter().filter(move |it| it.standing.is_some_and(could_vote));
        let is_halted =
            !self.quorum && voters.clone().count() >= world.edition().council().quorum();
        let doubtful =
            voters.filter(move |it| is_halted && it.standing == Some(Standing::Doubtful));
        doubtful.map(|seat| seat.server.clone())
    }

    pub fn is_whole(&self) -> bool {
        self.seats.iter().all(|seat| seat.standing.is_some_and(|it| it.trouble().is_none()))
    }
}

impl fmt::Display for CouncilRow {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if !self.quorum {
            writeln!(
                f,
                "\nNO COUNCIL: too few of its servers vote. The clock cannot be changed, and the \
                 regions stop when their lease ends"
            )?;
        }
        self.seats.iter().try_for_each(|CouncilSeat { server, standing }| {
            let trouble = standing.and_then(Standing::trouble);
            trouble.map_or(Ok(()), |trouble| writeln!(f, "in the council, {server} is {trouble}"))
        })
    }
}
