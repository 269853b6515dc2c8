//! A range of IP addresses, as people write it.

use std::{fmt, net::IpAddr, str::FromStr};

use ipnet::{IpNet, Ipv4Net};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Network(IpNet);

impl Network {
    pub fn is_ipv4(self) -> bool {
        matches!(self.0, IpNet::V4(_))
    }

    /// Whether it has more addresses than the largest blocks that organisations are given.
    pub fn is_vast(self) -> bool {
        self.0.prefix_len() < if self.is_ipv4() { 8 } else { 19 }
    }
}

impl From<IpNet> for Network {
    /// A firewall sees an IPv4 caller as such, even if a socket shows it as `::ffff:…`.
    fn from(network: IpNet) -> Self {
        let network = network.trunc();
        match (network.addr().to_canonical(), network.prefix_len().checked_sub(96)) {
            (IpAddr::V4(address), Some(bits)) => Self(Ipv4Net::new_assert(address, bits).into()),
            _ => Self(network),
        }
    }
}

impl From<IpAddr> for Network {
    fn from(address: IpAddr) -> Self {
        IpNet::from(address).into()
    }
}

impl FromStr for Network {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let text = text.trim();
        let network = text.parse().map(|it: IpNet| it.into());
        let network = network.or_else(|_| text.parse().map(|it: IpAddr| it.into()));
        network.map_err(|_| "must be an IP address or network, such as 192.0.2.7 or 192.0.2.0/24")
    }
}

impl TryFrom<String> for Network {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse()
    }
}

impl From<Network> for String {
    fn from(network: Network) -> Self {
        network.to_string()
    }
}

impl fmt::Display for Network {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}
