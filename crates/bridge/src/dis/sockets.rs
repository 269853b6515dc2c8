//! DIS has no authentication, so each socket has only the address that it was given.

use std::{
    io::{self, IoSliceMut},
    net::{Ipv4Addr, SocketAddr, SocketAddrV4},
    os::fd::AsRawFd,
    time::{Duration, Instant, UNIX_EPOCH},
};

use nix::sys::{
    socket::{self, ControlMessageOwned, MsgFlags, SockaddrIn, sockopt::ReceiveTimestamp},
    time::{TimeVal, TimeValLike},
};
use socket2::{Domain, Socket, Type};
use tokio::{io::Interest, net::UdpSocket};

use crate::StartError;

/// Simulators send all their heartbeats at once. The system may grant less.
const RECEIVE_BUFFER_BYTES: usize = 8 << 20;

pub struct Datagram {
    pub length: usize,
    pub sender: Option<SocketAddr>,
    /// When the kernel got it.
    pub came: Option<Instant>,
}

pub fn listening(
    address: SocketAddrV4,
    interface: Option<Ipv4Addr>,
) -> Result<UdpSocket, StartError> {
    open(address, interface, |socket, group_interface| {
        socket.set_recv_buffer_size(RECEIVE_BUFFER_BYTES)?;
        // Simulators on one machine share the port on which they all hear the same datagrams.
        socket.set_reuse_address(group_interface.is_some() || address.ip().is_unspecified())?;
        // Or it would hear every group that another program here has joined.
        socket.set_multicast_all_v4(false)?;
        socket::setsockopt(socket, ReceiveTimestamp, &true)?;
        socket.bind(&address.into())?;
        group_interface.map_or(Ok(()), |it| socket.join_multicast_v4(address.ip(), &it))
    })
}

pub async fn read(socket: &UdpSocket, room: &mut [u8]) -> io::Result<Datagram> {
    let try_read = || {
        let (mut parts, mut control) = ([IoSliceMut::new(room)], nix::cmsg_space!(TimeVal));
        let (from, flags) = (socket.as_raw_fd(), MsgFlags::empty());
        let read = socket::recvmsg::<SockaddrIn>(from, &mut parts, Some(&mut control), flags)?;
        let came = read.cmsgs()?.find_map(|message| {
            let ControlMessageOwned::ScmTimestamp(unix) = message else { return None };
            let came = UNIX_EPOCH + Duration::from_micros(unix.num_microseconds().try_into().ok()?);
            Instant::now().checked_sub(came.elapsed().ok()?)
        });
        Ok(Datagram { length: read.bytes, sender: read.address.map(SocketAddr::from), came })
    };
    socket.async_io(Interest::READABLE | Interest::ERROR, try_read).await
}

pub fn sending(
    address: SocketAddrV4,
    interface: Option<Ipv4Addr>,
) -> Result<UdpSocket, StartError> {
    if address.ip().is_unspecified() || address.port() == 0 {
        return Err(StartError::NoDestination(address));
    }
    open(address, interface, |socket, group_interface| {
        socket.set_broadcast(true)?;
        group_interface.map_or(Ok(()), |it| socket.set_multicast_if_v4(&it))?;
        socket.connect(&address.into())
    })
}

/// `prepare` is given the interface only if the address is a multicast group's.
fn open(
    address: SocketAddrV4,
    interface: Option<Ipv4Addr>,
    prepare: impl FnOnce(&Socket, Option<Ipv4Addr>) -> io::Result<()>,
) -> Result<UdpSocket, StartError> {
    let needed = || interface.ok_or(StartError::NoInterface(address));
    let group_interface = address.ip().is_multicast().then(needed).transpose()?;
    let opened = Socket::new(Domain::IPV4, Type::DGRAM, None).and_then(|socket| {
        socket.set_nonblocking(true)?;
        prepare(&socket, group_interface)?;
        UdpSocket::from_std(socket.into())
    });
    opened.map_err(|error| StartError::Socket(address, error))
}
