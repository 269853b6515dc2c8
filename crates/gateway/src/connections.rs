//! HTTP and gRPC on the connections that a door lets in.

use std::{io, pin::pin, time::Duration};

use axum::Router;
use hyper_util::{
    rt::{TokioExecutor, TokioIo},
    server::conn::auto::Builder,
    service::TowerToHyperService,
};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    task::JoinSet,
    time::timeout,
};
use tokio_rustls::TlsAcceptor;
use tokio_util::sync::CancellationToken;
use tower_http::add_extension::AddExtension;

use crate::door::{Badge, Door};

/// How long the requests that are in hand get to finish.
const LAST_ORDERS: Duration = Duration::from_secs(3);
/// The longest head of a request, which is also the most that a stranger can make us keep.
const HEAD_BYTES_MAX: usize = 64 << 10;

/// Returns once the gateway is stopping, and the requests in hand are done.
pub async fn serve(
    mut door: Door,
    tls: Option<TlsAcceptor>,
    app: Router,
    stopping: CancellationToken,
) {
    let mut connections = JoinSet::new();
    while let Some(visit) = stopping.run_until_cancelled(door.next()).await {
        while connections.try_join_next().is_some() {}
        let (tls, app, stopping) = (tls.clone(), app.clone(), stopping.clone());
        connections.spawn(visit.serve(async move |socket, badge| {
            let app = AddExtension::new(app, badge);
            match tls {
                Some(tls) => converse(tls.accept(socket).await?, app, stopping).await,
                None => converse(socket, app, stopping).await,
            }
        }));
    }
    tracing::info!("the gateway is stopping");
    drop(door);
    _ = timeout(LAST_ORDERS, async { while connections.join_next().await.is_some() {} }).await;
}

async fn converse(
    stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    app: AddExtension<Router, Badge>,
    stopping: CancellationToken,
) -> io::Result<()> {
    let mut builder = Builder::new(TokioExecutor::new());
    builder.http1().max_buf_size(HEAD_BYTES_MAX);
    let connection = builder.serve_connection(TokioIo::new(stream), TowerToHyperService::new(app));
    let mut connection = pin!(connection);
    let ended = match stopping.run_until_cancelled(connection.as_mut()).await {
        Some(ended) => ended,
        None => {
            connection.as_mut().graceful_shutdown();
            connection.await
        }
    };
    ended.map_err(io::Error::other)
}
