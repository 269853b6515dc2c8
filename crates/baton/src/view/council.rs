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
    /// The leap that more seats than may lie have each seen. The clock's view shows it.
    #[serde(skip)]
    caught_up_ticks: u32,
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
        let report = |server: &ServerId| reports.iter().find(|(id, _)| id == server)?.1.as_ref();
        let seat = |server: &ServerId| {
            let standing = report(server).and_then(|report| report.council);
            CouncilSeat { server: ServerView::new(world, *server), standing }
        };
        let mut leaps = Vec::from_iter(
            council.servers().iter().filter_map(report).map(|it| it.caught_up_ticks),
        );
        leaps.sort_unstable();
        let caught_up_ticks = leaps.into_iter().nth_back(council.faults()).unwrap_or(0);
        let seats = Vec::from_iter(council.servers().iter().map(seat));
        // A newcomer that is catching up has only yet to hear that it sits.
        let voters = seats
            .iter()
            .filter_map(|it| it.standing)
            .filter(|it| it.votes() || *it == Standing::CatchingUp);
        let quorum = council.count(voters.map(|it| it == Standing::Doubtful)).is_met();
        Self { quorum, caught_up_ticks, seats }
    }

    pub fn caught_up_ticks(&self) -> u32 {
        self.caught_up_ticks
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
                "\nNO CONTROL PLANE: too few of its servers vote. The clock cannot be changed, and the \
                 regions stop when their lease ends"
            )?;
        }
        self.seats.iter().try_for_each(|CouncilSeat { server, standing }| {
            let trouble = standing.and_then(Standing::trouble);
            trouble.map_or(Ok(()), |trouble| {
                writeln!(f, "in the control plane, {server} is {trouble}")
            })
        })
    }
}
