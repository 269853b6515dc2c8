//! Whose datagrams are read. A PDU holds no secret, so its source address is all that tells.

use std::{
    net::{IpAddr, Ipv4Addr, SocketAddrV4, UdpSocket},
    str::FromStr,
};

use nix::ifaddrs::getifaddrs;

/// One address, as `10.0.0.6`, or a range of them, as `10.0.0.0/24`.
#[derive(Clone, Copy, Debug)]
pub struct Network {
    address: Ipv4Addr,
    prefix_bits: u32,
}

impl Network {
    const LOOPBACK: Self = Self { address: Ipv4Addr::LOCALHOST, prefix_bits: 8 };

    fn only(address: Ipv4Addr) -> Self {
        Self { address, prefix_bits: Ipv4Addr::BITS }
    }

    pub(super) fn has(self, sender: IpAddr) -> bool {
        let IpAddr::V4(sender) = sender else { return false };
        (sender.to_bits() ^ self.address.to_bits()).leading_zeros() >= self.prefix_bits
    }
}

impl FromStr for Network {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (address, bits) = text.split_once('/').unwrap_or((text, "32"));
        let address: Option<Ipv4Addr> = address.trim().parse().ok();
        match address.zip(bits.trim().parse().ok()) {
            Some((address, 32)) if address.is_unspecified() || address.is_multicast() => {
                Err("no machine sends from that address. For anyone, give 0.0.0.0/0")
            }
            Some((address, prefix_bits @ 0..=32)) => Ok(Self { address, prefix_bits }),
            _ => Err("give an address, such as 10.0.0.6, or a network, such as 10.0.0.0/24"),
        }
    }
}

/// For a bridge that listens at `own` and is given no senders: this machine, and the one that it
/// sends to. `None` if others can reach it, and nothing says which of them is meant.
pub fn usual(own: Ipv4Addr, send: Option<SocketAddrV4>) -> Option<Vec<Network>> {
    let peer = send.filter(|it| is_one_machine(*it)).map(|it| Network::only(*it.ip()));
    let here = this_machine().chain([own]).filter(|it| !it.is_unspecified()).map(Network::only);
    let all = here.chain([Network::LOOPBACK]).chain(peer);
    (own.is_loopback() || peer.is_some()).then(|| all.collect())
}

/// A simulator here may send from any of its addresses, wherever the bridge listens.
fn this_machine() -> impl Iterator<Item = Ipv4Addr> {
    let interfaces = getifaddrs().inspect_err(|error| {
        tracing::warn!(%error, "this machine's addresses cannot be listed: give them in --from");
    });
    interfaces.into_iter().flatten().filter_map(|it| Some(it.address?.as_sockaddr_in()?.ip()))
}

/// Only the system knows a network's broadcast address, and it connects no ordinary socket to one.
fn is_one_machine(address: SocketAddrV4) -> bool {
    let probe = UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0));
    !address.ip().is_multicast() && probe.and_then(|it| it.connect(address)).is_ok()
}

#[cfg(test)]
mod tests {
    use super::{Network, usual};

    #[test]
    fn a_network_has_the_addresses_with_its_prefix() {
        let has = |network: &str| network.parse().map(|it: Network| it.has([10, 0, 1, 7].into()));
        assert_eq!(["10.0.1.7", "10.0.1.0/24", "0.0.0.0/0"].map(has), [Ok(true); 3]);
        assert_eq!(["10.0.1.6", "10.0.0.0/24"].map(has), [Ok(false); 2]);
        assert!(["10.0.1.7/33", "10.0.1.7:3000", "0.0.0.0"].map(has).iter().all(Result::is_err));
    }

    #[test]
    fn unless_senders_are_named_a_third_machine_is_not_heard() {
        let usual = |send: &str| usual([10, 0, 0, 5].into(), send.parse().ok());
        let senders = usual("127.0.0.6:3000").unwrap();
        let is_heard = |from: [u8; 4]| senders.iter().any(|it| it.has(from.into()));
        assert_eq!(
            [[10, 0, 0, 5], [127, 0, 0, 6], [203, 0, 113, 7]].map(is_heard),
            [true, true, false]
        );
        let nobody = ["", "127.255.255.255:3000", "239.1.2.3:3000"];
        assert!(nobody.map(usual).iter().all(Option::is_none));
    }
}
