//! Opens the sockets on which a server listens.

use std::{
    io::{self, ErrorKind},
    net::{Ipv4Addr, Ipv6Addr, SocketAddr, TcpListener},
};

use socket2::{Domain, Socket, Type};

use crate::bounds;

/// `[::]` stands for every address of both families, also on a machine that has no IPv6.
///
/// An address that the machine does not have yet, as just after it has booted, is listened on from
/// the moment that it comes up.
pub fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let is_everywhere = address.ip() == Ipv6Addr::UNSPECIFIED;
    let socket = match Socket::new(Domain::for_address(address), Type::STREAM, None) {
        Err(_) if is_everywhere => return listen((Ipv4Addr::UNSPECIFIED, address.port()).into()),
        socket => socket?,
    };
    if is_everywhere {
        socket.set_only_v6(false)?;
    }
    // A restart need not wait for its old connections to time out.
    socket.set_reuse_address(true)?;
    match socket.bind(&address.into()) {
        Err(error) if error.kind() == ErrorKind::AddrNotAvailable => {
            bind_ahead(&socket, address).map_err(|_| error)?;
            tracing::warn!(%address, "this machine does not have that address: waiting for it");
        }
        bound => bound?,
    }
    crate::socket::send_bursts_at_once(&socket);
    socket.listen(bounds::ACCEPT_QUEUE)?;
    Ok(socket.into())
}

#[cfg(target_os = "linux")]
fn bind_ahead(socket: &Socket, address: SocketAddr) -> io::Result<()> {
    // That option serves both families.
    socket.set_freebind_v4(true)?;
    socket.bind(&address.into())
}

#[cfg(not(target_os = "linux"))]
fn bind_ahead(_: &Socket, _: SocketAddr) -> io::Result<()> {
    Err(ErrorKind::Unsupported.into())
}

#[cfg(test)]
mod tests {
    use std::net::TcpStream;

    use super::*;

    #[test]
    fn the_unspecified_ipv6_address_is_reached_by_each_family_that_the_machine_has() {
        let listener = listen((Ipv6Addr::UNSPECIFIED, 0).into()).unwrap();
        let port = listener.local_addr().unwrap().port();
        TcpStream::connect((Ipv4Addr::LOCALHOST, port)).unwrap();
        let has_ipv6 = TcpListener::bind((Ipv6Addr::LOCALHOST, 0)).is_ok();
        assert_eq!(TcpStream::connect((Ipv6Addr::LOCALHOST, port)).is_ok(), has_ipv6);
    }
}
