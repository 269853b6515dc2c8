//! The connection to a TAK server, which is made again whenever it breaks.

use std::{
    io::{self, ErrorKind},
    pin::pin,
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

use super::{framing::Framer, intake::Intake};
use crate::metrics::Metrics;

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
    pub intake: Option<Intake>,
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
        let (linked, mut events) = (Instant::now(), Vec::new());
        while let length @ 1.. = from.read(&mut bytes).await? {
            let Some(intake) = &self.intake else { continue };
            framer.push(&bytes[..length], |event| events.push(event.map(<[u8]>::to_vec)));
            for event in events.drain(..) {
                intake.push(event, linked).await;
            }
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
