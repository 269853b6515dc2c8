//! What we ask of the kernel for a connection.

use std::{
    io::{self, IoSliceMut},
    os::fd::{AsFd, AsRawFd},
    time::Duration,
};

use baton_protocol::{BULK_ROOM_BYTES, Class, Moment};
use mio::net::TcpStream;
use nix::sys::{
    socket::{self, ControlMessageOwned, MsgFlags, sockopt::ReceiveTimestamp},
    time::{TimeVal, TimeValLike},
};
use socket2::SockRef;

use crate::{bounds, clock::now};

/// Keeps a new socket, or those that a listener accepts, from BBR where that is the default.
///
/// Votes, commands and a client's blocks come in one burst a tick. BBR spreads each burst over much
/// of a round trip, and every ten seconds it all but stops for 200 ms to measure the path.
pub fn send_bursts_at_once(socket: &impl AsFd) {
    // Cubic may be kept for root. Reno is open to everyone.
    #[cfg(target_os = "linux")]
    {
        let socket = SockRef::from(socket);
        _ = socket.set_tcp_congestion(b"cubic").or_else(|_| socket.set_tcp_congestion(b"reno"));
    }
}

/// Limits the buffers of a client's socket, which the kernel would let grow to many megabytes.
pub fn set_up_for_client(socket: &TcpStream) -> io::Result<()> {
    let socket = SockRef::from(socket);
    #[cfg(target_os = "linux")]
    socket.set_tcp_notsent_lowat(BULK_ROOM_BYTES as u32)?;
    // The kernel doubles this.
    socket.set_recv_buffer_size(bounds::CLIENT_KERNEL_BYTES / 2)
}

pub fn set_up_for_server(socket: &TcpStream, class: Class) -> io::Result<()> {
    #[cfg(target_os = "linux")]
    if class == Class::Bulk {
        let socket = SockRef::from(socket);
        // Under Cubic a little loss would starve bulk. A kernel that lacks BBR, or keeps it for
        // root, goes on without.
        _ = socket.set_tcp_congestion(b"bbr");
        // What the kernel has taken can no longer be overtaken, so it is given little.
        socket.set_tcp_notsent_lowat(BULK_ROOM_BYTES as u32)?;
    }
    Ok(socket::setsockopt(socket, ReceiveTimestamp, &(class == Class::Votes))?)
}

/// A read, with the time at which the kernel got its last packet. Our own clock would add the time
/// for which we were busy, and a busy server would take itself for a full link.
pub fn read_timed(socket: &TcpStream, room: &mut [u8]) -> io::Result<(usize, Option<Moment>)> {
    let (mut parts, mut control) = ([IoSliceMut::new(room)], nix::cmsg_space!(TimeVal));
    let read = socket::recvmsg::<()>(
        socket.as_raw_fd(),
        &mut parts,
        Some(&mut control),
        MsgFlags::empty(),
    )?;
    let arrived = read.cmsgs()?.find_map(|message| {
        let ControlMessageOwned::ScmTimestamp(unix) = message else { return None };
        // If the wall clock has just been set, the time may make no sense.
        let (now, unix_us) = (now(), unix.num_microseconds());
        let ago = Duration::from_micros(now.unix_us.checked_sub(unix_us)?.try_into().ok()?);
        (ago < bounds::SWEEP).then(|| now.steady - ago)
    });
    Ok((read.bytes, arrived))
}
