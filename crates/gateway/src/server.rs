//! Putting a gateway on the network, and taking it off again.

use std::{
    io,
    net::{SocketAddr, TcpListener},
    path::PathBuf,
    sync::Arc,
    time::Duration,
};

use axum::{Router, middleware};
use axum_server::{
    Handle,
    accept::NoDelayAcceptor,
    tls_rustls::{RustlsAcceptor, RustlsConfig},
};
use tokio::{runtime::Runtime, task::JoinHandle};

use crate::{
    Gateway, Tls, cot, grpc,
    guard::{self, Guard},
    http::{self, Params},
};

/// How long the requests that are in hand get to finish.
const GRACE: Duration = Duration::from_secs(3);
const TOKEN_BYTES_MIN: usize = 16;
/// They only shuffle bytes: the work is done on other threads.
const WORKER_THREADS: usize = 4;

pub struct Settings {
    /// For HTTP and gRPC both. Unless it is loopback, it needs `token` and `tls`.
    pub listen: SocketAddr,
    pub token: Option<String>,
    pub tls: Option<Tls>,
    /// The map's files. The default is the `web/dist` beside the build.
    pub web: Option<PathBuf>,
    /// GeoJSON for the map to draw under the entities.
    pub backdrop: Option<serde_json::Value>,
    pub cot: Option<Cot>,
    /// The caller's own, behind the same guard.
    pub routes: Router,
}

/// A Cursor-on-Target stream over TCP.
pub struct Cot {
    /// Unless it is loopback, it needs `client_ca`.
    pub listen: SocketAddr,
    /// As the query of `/v1/cot`.
    pub filter: String,
    /// Use TLS, and admit only clients with a certificate from this authority.
    pub client_ca: Option<PathBuf>,
}

#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error("{0} is not loopback, and the gateway holds the agency's key: give a token and TLS")]
    Exposed(SocketAddr),
    #[error("{0} is not loopback: give TLS, and the authority of TAK's client certificates")]
    CotExposed(SocketAddr),
    #[error("client certificates need TLS: give a certificate and its key")]
    NoTls,
    #[error("the token must have at least {TOKEN_BYTES_MIN} characters")]
    WeakToken,
    #[error("the Cursor-on-Target filter: {0}")]
    CotFilter(String),
    #[error("{}: {problem}", path.display())]
    File { path: PathBuf, problem: String },
    #[error("cannot listen on {0}: {1}")]
    Listen(SocketAddr, io::Error),
    #[error("cannot start: {0}")]
    Io(#[from] io::Error),
}

impl Settings {
    pub fn new(listen: SocketAddr) -> Self {
        Self {
            listen,
            token: None,
            tls: None,
            web: None,
            backdrop: None,
            cot: None,
            routes: Router::new(),
        }
    }

    fn check(&self) -> Result<(), StartError> {
        if self.token.as_ref().is_some_and(|token| token.len() < TOKEN_BYTES_MIN) {
            return Err(StartError::WeakToken);
        }
        if !self.listen.ip().is_loopback() && (self.token.is_none() || self.tls.is_none()) {
            return Err(StartError::Exposed(self.listen));
        }
        if let Some(path) = self.web.clone().filter(|path| !path.is_dir()) {
            return Err(StartError::File { path, problem: "there is no such folder".into() });
        }
        match &self.cot {
            Some(Cot { client_ca: Some(_), .. }) if self.tls.is_none() => Err(StartError::NoTls),
            Some(Cot { client_ca: None, listen, .. }) if !listen.ip().is_loopback() => {
                Err(StartError::CotExposed(*listen))
            }
            _ => Ok(()),
        }
    }
}

/// A gateway that is listening, on threads of its own.
pub struct Server {
    runtime: Runtime,
    serving: JoinHandle<io::Result<()>>,
    url: String,
    cot_address: Option<SocketAddr>,
}

impl Server {
    pub fn start(gateway: Arc<Gateway>, settings: Settings) -> Result<Self, StartError> {
        settings.check()?;
        let Settings { listen, token, tls, web, backdrop, cot, routes } = settings;
        let mut runtime = tokio::runtime::Builder::new_multi_thread();
        let runtime = runtime.worker_threads(WORKER_THREADS).enable_all().build()?;
        let inside = runtime.enter();
        let cot_address = cot.map(|cot| start_cot(&gateway, &cot, tls.as_ref())).transpose()?;

        let app = http::routes(gateway.clone(), web, backdrop)
            .merge(grpc::routes(gateway.clone()))
            .merge(routes)
            .layer(middleware::from_fn_with_state(Guard::new(token.as_deref()), guard::admit))
            .layer(middleware::from_fn_with_state(gateway.clone(), http::observe))
            .into_make_service();
        let listener = bind(listen)?;
        let scheme = if tls.is_some() { "https" } else { "http" };
        let url = format!("{scheme}://{}", listener.local_addr()?);
        let handle = Handle::new();
        let server = axum_server::from_tcp(listener)?.handle(handle.clone());
        let serving = match tls {
            None => tokio::spawn(server.acceptor(NoDelayAcceptor).serve(app)),
            Some(tls) => {
                let mut config = tls.config(None)?;
                config.alpn_protocols = vec![b"h2".into(), b"http/1.1".into()];
                let acceptor = RustlsAcceptor::new(RustlsConfig::from_config(config.into()));
                tokio::spawn(server.acceptor(acceptor.acceptor(NoDelayAcceptor)).serve(app))
            }
        };
        tracing::info!(url, world = %gateway.world().id(), "the gateway is listening");
        tokio::spawn(async move {
            gateway.stopping.cancelled().await;
            tracing::info!("the gateway is stopping");
            handle.graceful_shutdown(Some(GRACE));
        });
        drop(inside);
        Ok(Self { runtime, serving, url, cot_address })
    }

    pub fn url(&self) -> &str {
        &self.url
    }

    pub fn cot_address(&self) -> Option<SocketAddr> {
        self.cot_address
    }

    /// Blocks until [`Gateway::stop`] has been called and the requests in hand are done.
    pub fn wait(self) -> io::Result<()> {
        let ended = self.runtime.block_on(self.serving);
        // A search that is still waiting for a region has nobody left to tell.
        self.runtime.shutdown_background();
        ended?
    }
}

fn start_cot(
    gateway: &Arc<Gateway>,
    cot: &Cot,
    tls: Option<&Tls>,
) -> Result<SocketAddr, StartError> {
    let feed =
        Params::parse(&cot.filter).and_then(|params| cot::Feed::new(gateway.clone(), params));
    let feed = feed.map_err(|error| StartError::CotFilter(error.message))?;
    let config = tls.zip(cot.client_ca.as_deref()).map(|(tls, ca)| tls.config(Some(ca)));
    let acceptor = config.transpose()?.map(|config| Arc::new(config).into());
    let listener = bind(cot.listen)?;
    let address = listener.local_addr()?;
    tokio::spawn(cot::serve(listener.try_into()?, acceptor, feed));
    Ok(address)
}

fn bind(address: SocketAddr) -> Result<TcpListener, StartError> {
    let listener =
        TcpListener::bind(address).map_err(|error| StartError::Listen(address, error))?;
    listener.set_nonblocking(true)?;
    Ok(listener)
}
