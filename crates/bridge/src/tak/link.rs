//! The connection to a TAK server, which is made again whenever it breaks.

use std::{
    io::{self, ErrorKind},
    pin::pin,
    sync::Arc,
    time::{Duration, Instant},
};

use baton_gateway::CotFeed;
use futures_util::StreamExt;
use socket2::SockRef;
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    net::TcpStream,
    time::{sleep, timeout},
};
use tokio_rustls::{TlsConnector, client::TlsStream, rustls::pki_types::ServerName};

use super::{decode::decode, framing::Framer};
use crate::{Heard, Stamp, inlet::Inlet, metrics::Metrics};

/// For a handshake, for a round to be read, and for any byte to be acknowledged.
const PATIENCE: Duration = Duration::from_secs(30);
const REST_MIN: Duration = Duration::from_millis(500);
const REST_MAX: Duration = Duration::from_secs(8);

pub struct Link {
    pub address: (String, u16),
    pub name: ServerName<'static>,
    pub connector: TlsConnector,
    pub feed: CotFeed,
    pub sends: bool,
    pub inlet: Option<Arc<Inlet>>,
    pub metrics: Metrics,
}

impl Link {
    pub async fn keep_up(self) {
        let mut rest = REST_MIN;
        loop {
            let began = Instant::now();
            let Err(error) = self.converse().await else { return };
            tracing::warn!(%error, "there is no link to the TAK server: trying again");
            rest = if began.elapsed() > REST_MAX { REST_MIN } else { REST_MAX.min(2 * rest) };
            sleep(rest).await;
        }
    }

    /// It ends well only when the bridge stops.
    async fn converse(&self) -> io::Result<()> {
        let (from, to) = tokio::io::split(timeout(PATIENCE, self.dial()).await??);
        tracing::info!("the TAK server has answered");
        tokio::select! {
            ended = self.read(from) => ended,
            ended = self.write(to) => ended,
        }
    }

    async fn dial(&self) -> io::Result<TlsStream<TcpStream>> {
        let socket = TcpStream::connect(&self.address).await?;
        // A machine that loses power closes nothing. With this, the next ping finds that out.
        SockRef::from(&socket).set_tcp_user_timeout(Some(PATIENCE))?;
        self.connector.connect(self.name.clone(), socket).await
    }

    async fn read(&self, mut from: impl AsyncRead + Unpin) -> io::Result<()> {
        let (mut framer, mut bytes) = (Framer::default(), vec![0; 16 << 10]);
        // An event is judged by the time, so none is read until that is known.
        let linked_us = match &self.inlet {
            Some(inlet) => inlet.confirmed_time().await.unix_us,
            None => 0,
        };
        while let length @ 1.. = from.read(&mut bytes).await? {
            let Some(inlet) = &self.inlet else { continue };
            let now_us = self.feed.selection().vantage().time().unix_us;
            framer.push(&bytes[..length], |event| {
                let heard = event.and_then(|event| decode(event, now_us));
                inlet.hear(heard.map(|it| up_to_date(it, linked_us)));
            });
        }
        Err(io::Error::new(ErrorKind::UnexpectedEof, "it has hung up"))
    }

    async fn write(&self, mut to: impl AsyncWrite + Unpin) -> io::Result<()> {
        let mut rounds = pin!(self.feed.clone().for_a_server(self.sends));
        while let Some(round) = rounds.next().await {
            timeout(PATIENCE, to.write_all(round.as_bytes())).await??;
            timeout(PATIENCE, to.flush()).await??;
            self.metrics.sent_bytes.inc_by(round.len() as u64);
        }
        Ok(())
    }
}

/// An event from before the link is the server's greeting, and its thing has moved on since. Any
/// other is taken as from now, since its sender's clock may be slow.
fn up_to_date(mut heard: Heard, linked_us: i64) -> Heard {
    if let (Stamp::Utc { sent_us, came_us }, Some(seen)) = (heard.stamp, &mut heard.sighting)
        && sent_us < linked_us
    {
        seen.move_on((came_us - sent_us) as f64 / 1e6);
    }
    heard
}
