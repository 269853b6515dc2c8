//! HTTP and gRPC on the connections that a door lets in.

use std::{collections::BTreeSet, io, pin::pin, sync::Arc, time::Duration};

use axum::{Router, extract::Request};
use hyper::{
    body::Incoming,
    service::{Service, service_fn},
};
use hyper_util::{rt::TokioIo, server::conn::auto::Builder, service::TowerToHyperService};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::TcpStream,
    task::JoinSet,
    time::timeout,
};
use tokio_rustls::TlsAcceptor;
use tokio_util::sync::CancellationToken;
use tower_http::add_extension::AddExtension;

use crate::{
    call_window::{CALL_BYTES, CALLS_MAX, CONNECTION_BYTES, CallWindows, SHARED_BYTES},
    door::{Badge, Door},
    guard::Channel,
    in_order::InOrder,
    intake::Caller,
    memory,
};

/// How long the requests that are in hand get to finish.
const LAST_ORDERS: Duration = Duration::from_secs(3);
/// The longest head of a request, which is also the most that a stranger can make us keep.
const HEAD_BYTES_MAX: usize = 64 << 10;
/// Those of all doors, which share the process's memory.
static WINDOWS: CallWindows = CallWindows::new();

/// The first byte of a TLS handshake. No HTTP request begins with it.
const TLS_HANDSHAKE: u8 = 22;

/// What may be spoken at a door.
#[derive(Clone)]
pub enum Protocols {
    Tls(TlsAcceptor),
    Plain,
    /// Either, told apart by the first byte. A connection without TLS counts as this channel.
    Both(TlsAcceptor, Channel),
}

/// What is served at a door.
#[derive(Clone)]
pub struct App {
    pub router: Router,
    /// The paths of the calls that write.
    pub writes: Arc<BTreeSet<String>>,
}

/// Returns once the gateway is stopping, and the requests in hand are done.
pub async fn serve(mut door: Door, protocols: Protocols, app: App, stopping: CancellationToken) {
    let mut connections = JoinSet::new();
    while let Some(visit) = stopping.run_until_cancelled(door.next()).await {
        while connections.try_join_next().is_some() {}
        let (protocols, app, stopping) = (protocols.clone(), app.clone(), stopping.clone());
        connections.spawn(visit.serve(async move |socket, badge| {
            let over = |channel| (app, badge, channel);
            match protocols {
                Protocols::Plain => converse(socket, over(Channel::Plain), stopping).await,
                Protocols::Both(_, plain) if !begins_tls(&socket, &stopping).await? => {
                    converse(socket, over(plain), stopping).await
                }
                Protocols::Tls(tls) | Protocols::Both(tls, _) => {
                    converse(tls.accept(socket).await?, over(Channel::Private), stopping).await
                }
            }
        }));
    }
    drop(door);
    _ = timeout(LAST_ORDERS, async { while connections.join_next().await.is_some() {} }).await;
}

async fn begins_tls(socket: &TcpStream, stopping: &CancellationToken) -> io::Result<bool> {
    let mut first = [0];
    let peeked = stopping.run_until_cancelled(socket.peek(&mut first)).await;
    peeked.unwrap_or(Err(io::ErrorKind::ConnectionAborted.into()))?;
    Ok(first == [TLS_HANDSHAKE])
}

async fn converse(
    stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    (App { router, writes }, badge, channel): (App, Badge, Channel),
    stopping: CancellationToken,
) -> io::Result<()> {
    let (executor, calls_that_write) = InOrder::new();
    let mut builder = Builder::new(executor.clone());
    builder.http1().max_buf_size(HEAD_BYTES_MAX);
    // Calls that wait must not fill the connection's window, or those that they wait for could send nothing.
    // Where memory does not allow that, they share one: smaller windows would slow every large table.
    let grant = WINDOWS.grant(memory::left());
    let (call, all) =
        if grant.is_some() { (CALL_BYTES, CONNECTION_BYTES) } else { (SHARED_BYTES, SHARED_BYTES) };
    builder
        .http2()
        .max_concurrent_streams(CALLS_MAX)
        // A caller may cancel all its calls while we stand still. The default hangs up after 20.
        .max_pending_accept_reset_streams(CALLS_MAX as usize)
        .initial_stream_window_size(call)
        .initial_connection_window_size(all);
    let app = AddExtension::new(AddExtension::new(router, badge), channel);
    let app = TowerToHyperService::new(AddExtension::new(app, Caller::default()));
    let service = service_fn(move |request: Request<Incoming>| {
        executor.on_request(writes.contains(request.uri().path()));
        app.call(request)
    });
    let mut connection = pin!(builder.serve_connection(TokioIo::new(stream), service));
    let conversation = async {
        match stopping.run_until_cancelled(connection.as_mut()).await {
            Some(ended) => ended,
            None => {
                connection.as_mut().graceful_shutdown();
                connection.await
            }
        }
    };
    tokio::select! {
        ended = conversation => ended.map_err(io::Error::other),
        () = calls_that_write => unreachable!("the builder has an executor"),
    }
}
