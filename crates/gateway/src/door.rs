//! Accepting connections, so that strangers can neither use up the gateway's files nor keep out
//! those who have a token.
//!
//! A connection is a stranger until it shows a token or a certificate. There are only so many places
//! for strangers. When all are taken the oldest is closed, but not before it has had its `GRACE`.
//! Until then newcomers wait in the system's queue, where they cost the gateway nothing.

use std::{
    collections::VecDeque,
    io,
    net::{IpAddr, SocketAddr},
    time::Duration,
};

use rustix::process::{Resource, getrlimit};
use tokio::{
    net::{TcpListener, TcpSocket, TcpStream},
    time::{Instant, sleep},
};
use tokio_util::sync::{CancellationToken, DropGuard};

/// Enough for a TLS handshake and a request over a poor link.
const GRACE: Duration = Duration::from_secs(2);
const PLACES_MAX: u64 = 4_096;
/// The system's queue. When there are `PLACES_MAX` places, all of it gets in within one `GRACE`.
const QUEUE: u32 = 4_096;
const GLANCE: Duration = Duration::from_millis(10);

pub struct Door {
    listener: TcpListener,
    /// The oldest first.
    strangers: VecDeque<Stranger>,
}

struct Stranger {
    from: IpAddr,
    came: Instant,
    badge: Badge,
    dismissed: CancellationToken,
}

/// By which a connection ceases to be a stranger.
#[derive(Clone, Default)]
pub struct Badge(CancellationToken);

impl Badge {
    pub fn show(&self) {
        self.0.cancel();
    }
}

/// A connection that has been let in.
pub struct Visit {
    pub peer: SocketAddr,
    socket: TcpStream,
    badge: Badge,
    dismissed: CancellationToken,
    /// A connection that has ended needs no place either.
    _leaving: DropGuard,
}

impl Visit {
    /// Serves the connection to its end, unless its place is needed while it is still a stranger.
    pub async fn serve<F: Future<Output = io::Result<()>>>(
        self,
        serve: impl FnOnce(TcpStream, Badge) -> F,
    ) -> io::Result<()> {
        let Self { socket, badge, dismissed, _leaving, .. } = self;
        let ended = dismissed.run_until_cancelled(serve(socket, badge)).await;
        ended.unwrap_or_else(|| Err(io::Error::other("a stranger had to make room")))
    }
}

impl Door {
    pub fn open(address: SocketAddr) -> io::Result<Self> {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        // Connections inherit this, so one whose machine has died gives up its permits in the end.
        socket.set_keepalive(true)?;
        socket.bind(address)?;
        Ok(Self { listener: socket.listen(QUEUE)?, strangers: VecDeque::new() })
    }

    pub fn address(&self) -> io::Result<SocketAddr> {
        self.listener.local_addr()
    }

    pub async fn next(&mut self) -> Visit {
        loop {
            let Ok((socket, peer)) = self.listener.accept().await else {
                // Out of files, most likely.
                sleep(GLANCE).await;
                continue;
            };
            if self.make_room(peer.ip().to_canonical(), places()).await {
                _ = socket.set_nodelay(true);
                let (badge, dismissed) = self.seat(peer.ip().to_canonical());
                let _leaving = badge.0.clone().drop_guard();
                return Visit { peer, socket, badge, dismissed, _leaving };
            }
        }
    }

    fn seat(&mut self, from: IpAddr) -> (Badge, CancellationToken) {
        let (came, badge, dismissed) = (Instant::now(), Badge::default(), CancellationToken::new());
        let stranger = Stranger { from, came, badge: badge.clone(), dismissed: dismissed.clone() };
        self.strangers.push_back(stranger);
        (badge, dismissed)
    }

    /// Waits for a place. It returns false rather than wait for a machine that has half of them
    /// already, since all who are behind it in the queue would wait too. Loopback is no one machine:
    /// everyone behind a proxy comes from there.
    async fn make_room(&mut self, from: IpAddr, places: usize) -> bool {
        if self.strangers.len() < places {
            return true;
        }
        loop {
            self.strangers.retain(|stranger| !stranger.badge.0.is_cancelled());
            if self.strangers.len() < places {
                return true;
            }
            if let Some(oldest) = self.strangers.pop_front_if(|it| it.came.elapsed() >= GRACE) {
                oldest.dismissed.cancel();
                continue;
            }
            let its_own = self.strangers.iter().filter(|stranger| stranger.from == from).count();
            if !from.is_loopback() && 2 * its_own >= places {
                return false;
            }
            sleep(GLANCE).await;
        }
    }
}

/// A gateway has two doors, and keeps half of its files for the servers and for those with tokens.
fn places() -> usize {
    let files = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    (files / 4).clamp(1, PLACES_MAX) as usize
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    const PLACES: usize = 4;

    fn crowded_by(from: IpAddr) -> (Door, Vec<(Badge, CancellationToken)>) {
        let mut door = Door::open(([127, 0, 0, 1], 0).into()).unwrap();
        let seated = (0..PLACES).map(|_| door.seat(from)).collect();
        (door, seated)
    }

    #[tokio::test]
    async fn only_a_stranger_that_has_had_its_grace_makes_room() {
        let (here, began) = (IpAddr::from([127, 0, 0, 1]), Instant::now());
        let (mut door, seated) = crowded_by(here);
        seated[0].0.show();
        assert_eq!(door.make_room(here, PLACES).now_or_never(), Some(true));
        door.seat(here);
        assert!(door.make_room(here, PLACES).await);
        assert!(began.elapsed() >= GRACE);
        let dismissed = Vec::from_iter(seated.iter().map(|(_, it)| it.is_cancelled()));
        assert_eq!(dismissed, [false, true, false, false]);
    }

    #[tokio::test]
    async fn one_machines_flood_does_not_hold_up_the_queue() {
        let (flooder, other) = (IpAddr::from([192, 0, 2, 1]), IpAddr::from([192, 0, 2, 2]));
        let (mut door, _seated) = crowded_by(flooder);
        assert_eq!(door.make_room(flooder, PLACES).now_or_never(), Some(false));
        assert!(door.make_room(other, PLACES).await);
    }
}
