//! What a site's packets meet, given the scenario's network and the faults that are on.

use super::{Site, path::Length, queue::Capacity};
use crate::scenario::Network;

/// What faults do to one agency's link.
#[derive(Clone, Copy, Debug, Default)]
pub struct Impairment {
    pub mbit_s: Option<f64>,
    /// The share of packets that it loses, each way.
    pub loss: f64,
    /// How far it is from all others, in place of the network's distance.
    pub rtt_ms: Option<f64>,
}

pub(super) struct Conditions {
    pub capacity: Capacity,
    /// To each site.
    pub routes: Vec<Route>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Route {
    pub length: Length,
    /// On the links at both ends together.
    pub loss: f64,
}

impl Conditions {
    /// `impairments` are by site.
    pub fn of(from: Site, network: &Network, impairments: &[Impairment]) -> Self {
        let here = impairments[from.index()];
        let route = |(there, to): (&Impairment, u32)| {
            let is_near = !network.clients_remote && [from, Site(to)].contains(&Site::CLIENTS);
            let rtt_ms = here.rtt_ms.into_iter().chain(there.rtt_ms).reduce(f64::max);
            let length = Length::new(rtt_ms.unwrap_or(network.rtt_ms), network.jitter_ms);
            Route {
                length: if is_near { Length::default() } else { length },
                loss: 1.0 - (1.0 - here.loss) * (1.0 - there.loss),
            }
        };
        Self {
            capacity: Capacity::new(network.agency_mbit_s, here.mbit_s, network.buffer_ms),
            routes: impairments.iter().zip(0..).map(route).collect(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn loss_and_distance_act_both_ways_and_only_on_their_own_agencies() {
        let sound = Impairment::default();
        let lossy = Impairment { loss: 0.5, ..sound };
        let by_site = [sound, Impairment { rtt_ms: Some(150.0), ..lossy }, lossy, sound];
        let routes = |from, clients_remote| {
            let network = Network { rtt_ms: 30.0, clients_remote, ..Network::default() };
            Conditions::of(Site(from), &network, &by_site).routes
        };
        let route = |(rtt_ms, loss)| Route { length: Length::new(rtt_ms, 0.0), loss };
        assert_eq!(routes(0, true)[1..], [(150.0, 0.5), (30.0, 0.5), (30.0, 0.0)].map(route));
        assert_eq!(routes(0, false)[2..], [(0.0, 0.5), (0.0, 0.0)].map(route));
        assert_eq!(routes(3, true)[0], route((30.0, 0.0)));
        assert_eq!(routes(1, true)[2..], [(150.0, 0.75), (150.0, 0.5)].map(route));
        assert_eq!(routes(3, false)[..3], [(0.0, 0.0), (150.0, 0.5), (30.0, 0.5)].map(route));
    }
}
