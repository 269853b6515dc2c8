//! The connection to a TAK server, which is made again whenever it breaks.

use std::{
    io::{self, ErrorKind},
    path::PathBuf,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use baton_gateway::{CotFeed, Tls};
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
/// A server that answers pings is given up after so many seconds of silence. They are counted one by one,
/// so that a stall of our own counts as one.
const SILENT_SECONDS_MAX: u32 = 45;
const PONG: &[u8] = b"t-x-c-t-r";
const REST_MIN: Duration = Duration::from_millis(500);
const REST_MAX: Duration = Duration::from_secs(8);

pub struct Link {
    pub address: (String, u16),
    pub name: ServerName<'static>,
    pub tls: Tls,
    pub authority: PathBuf,
    /// Some servers never do, so their silence says nothing.
    pub answers_pings: AtomicBool,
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
        // The files are read each time, since they may have been renewed.
        let config = self.tls.client_config(&self.authority).map_err(io::Error::other)?;
        TlsConnector::from(Arc::new(config)).connect(self.name.clone(), socket).await
    }

    async fn read(&self, mut from: impl AsyncRead + Unpin) -> io::Result<()> {
        let (mut framer, mut bytes) = (Framer::default(), vec![0; 16 << 10]);
        let (linked, mut events) = (Instant::now(), Vec::new());
        if let Some(intake) = &self.intake {
            intake.push(None, linked).await;
        }
        while let length @ 1.. = hear(&mut from, &mut bytes, &self.answers_pings).await? {
            let Some(intake) = &self.intake else { continue };
            framer.push(&bytes[..length], |event| events.push(event.map(<[u8]>::to_vec)));
            for event in events.drain(..) {
                intake.push(Some(event), linked).await;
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

/// Reads some bytes. A relay may go on taking ours when the server behind it has gone, and only the missing
/// answers to our pings show that.
async fn hear(
    from: &mut (impl AsyncRead + Unpin),
    bytes: &mut [u8],
    answers_pings: &AtomicBool,
) -> io::Result<usize> {
    let mut silent_seconds = 0;
    while silent_seconds < SILENT_SECONDS_MAX || !answers_pings.load(Relaxed) {
        if let Ok(length) = timeout(Duration::from_secs(1), from.read(bytes)).await {
            let length = length?;
            if !answers_pings.load(Relaxed) {
                answers_pings
                    .store(bytes[..length].windows(PONG.len()).any(|it| it == PONG), Relaxed);
            }
            return Ok(length);
        }
        silent_seconds += 1;
    }
    Err(io::Error::new(ErrorKind::TimedOut, "it has stopped answering pings"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn silence_ends_a_link_only_once_its_server_has_answered_a_ping() {
        let ((mut from, mut server), answers) = (tokio::io::duplex(99), AtomicBool::default());
        let mut bytes = [0; 99];
        for (event, is_given_up) in
            [("<event type=\"a-f-G\"/>", false), ("<event type=\"t-x-c-t-r\"/>", true)]
        {
            server.write_all(event.as_bytes()).await.unwrap();
            assert_eq!(hear(&mut from, &mut bytes, &answers).await.unwrap(), event.len());
            let heard = timeout(10 * PATIENCE, hear(&mut from, &mut bytes, &answers)).await;
            assert_eq!(heard.is_ok_and(|it| it.is_err()), is_given_up);
        }
    }
}
