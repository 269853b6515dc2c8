//! The kernel's list of TCP connections, with their counters.

use std::{io, net::SocketAddr};

use netlink_packet_core::{
    NLM_F_DUMP, NLM_F_REQUEST, NetlinkHeader, NetlinkMessage, NetlinkPayload,
};
use netlink_packet_sock_diag::{
    SockDiagMessage,
    constants::{AF_INET, IPPROTO_TCP},
    inet::{ExtensionFlags, InetRequest, InetResponse, SocketId, StateFlags, nlas::Nla},
};
use netlink_sys::{Socket, protocols::NETLINK_SOCK_DIAG};

/// One end of a connection.
pub(super) struct End {
    /// No other socket has had it since the machine started.
    pub cookie: u64,
    pub inode: u64,
    pub here: SocketAddr,
    pub there: SocketAddr,
    /// Of payload, without headers and without what had to be sent again.
    pub sent_bytes: u64,
    pub received_bytes: u64,
}

/// The sockets of the network namespace in which this was opened.
pub(super) struct SocketTable(Socket);

impl SocketTable {
    pub fn open() -> io::Result<Self> {
        Socket::new(NETLINK_SOCK_DIAG).map(Self)
    }

    /// As `ss --tcp --info` does: `/proc` has no count of network bytes by process.
    pub fn read(&self, ends: &mut Vec<End>) -> io::Result<()> {
        self.0.send(&request(), 0)?;
        loop {
            let (reply, _) = self.0.recv_from_full()?;
            let mut rest = &reply[..];
            while !rest.is_empty() {
                let message = NetlinkMessage::deserialize(rest).map_err(io::Error::other)?;
                let length = (message.header.length as usize).next_multiple_of(4);
                rest = rest.get(length..).unwrap_or(&[]);
                match message.payload {
                    NetlinkPayload::InnerMessage(SockDiagMessage::InetResponse(socket)) => {
                        ends.extend(end(&socket));
                    }
                    NetlinkPayload::Done(done) if done.code == 0 => return Ok(()),
                    _ => return Err(io::ErrorKind::Unsupported.into()),
                }
            }
        }
    }
}

fn request() -> Vec<u8> {
    let mut header = NetlinkHeader::default();
    header.flags = NLM_F_REQUEST | NLM_F_DUMP;
    let query = SockDiagMessage::InetRequest(InetRequest {
        family: AF_INET,
        protocol: IPPROTO_TCP,
        extensions: ExtensionFlags::INFO,
        states: StateFlags::ESTABLISHED,
        socket_id: SocketId::new_v4(),
    });
    let mut request = NetlinkMessage::new(header, query.into());
    request.finalize();
    let mut bytes = vec![0; request.buffer_len()];
    request.serialize(&mut bytes);
    bytes
}

fn end(socket: &InetResponse) -> Option<End> {
    let id = &socket.header.socket_id;
    socket.nlas.iter().find_map(|attribute| match attribute {
        Nla::TcpInfo(info) => Some(End {
            cookie: u64::from_ne_bytes(id.cookie),
            inode: socket.header.inode.into(),
            here: (id.source_address, id.source_port).into(),
            there: (id.destination_address, id.destination_port).into(),
            sent_bytes: info.bytes_acked,
            received_bytes: info.bytes_received,
        }),
        _ => None,
    })
}
