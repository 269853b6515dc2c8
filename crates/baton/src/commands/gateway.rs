//! `baton gateway`.

mod backdrop;
mod replay;

use std::{
    io::{self, IsTerminal},
    net::SocketAddr,
    path::PathBuf,
    process::ExitCode,
    sync::{Arc, Mutex, mpsc},
    thread,
    time::Duration,
};

use anyhow::{Context, Result};
use baton_client::{Client, Error};
use baton_gateway::{
    Cot, CotClients, MapLinks, Role, Routes, Server, Settings, Tls, TokenLink, Tokens,
};
use baton_protocol::SecretKey;

use self::replay::ReplayOptions;
use crate::{
    connection::{Connection, agency_with, glance_at_amendments},
    output::{listed, say},
    stop,
    view::agency_name,
};

/// Serve one agency's tools: gRPC, JSON, GeoJSON, Cursor-on-Target and the live map
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  baton gateway --world town
  baton gateway --world town --cot 127.0.0.1:8087 --cot-no-auth --cot-filter kind=vehicle,fire
  baton gateway --world ours --countersign city
  baton gateway --world ours --replay kept
  baton gateway --world ours --listen 0.0.0.0:8400 --tls-cert c.pem --tls-key k.pem

Every request needs a token: one views, one also commands the agency's entities, and one also
controls the exercise. They are generated at the first start, with a TLS certificate for loopback,
and Python on this machine finds them by itself. `baton people` gives each person a token of their
own. docs/gateway.md has the API.")]
pub struct Gateway {
    /// For HTTP and gRPC both. Beyond loopback it needs --tls-cert
    #[arg(long, default_value = "127.0.0.1:8400", value_name = "IP:PORT")]
    listen: SocketAddr,
    /// Holds view.token, command.token, control.token and certificate.pem; what is missing is generated
    /// [default: keys/AGENCY.tokens in the world's folder]
    #[arg(long, value_name = "FOLDER")]
    tokens: Option<PathBuf>,
    /// The gateway's certificate chain [default: its own for loopback, beside the tokens]
    #[arg(long, value_name = "PEM", requires = "tls_key")]
    tls_cert: Option<PathBuf>,
    /// That certificate's private key
    #[arg(long, value_name = "PEM", requires = "tls_cert")]
    tls_key: Option<PathBuf>,
    // This serves tools that cannot be told to trust a certificate. It is off because such a tool
    // gives its token to whoever takes the port of a stopped gateway. Turn it on only if every user
    // of the machine may have the tokens, as in a container. See journal/gateway-tls.md.
    /// Also take tokens without TLS, on loopback. A tool that uses http:// gives its token to whoever has the port, which any user of this machine can take while the gateway is stopped
    #[arg(long, conflicts_with = "tls_cert")]
    allow_plain_tokens: bool,
    /// Serve these files in place of the map that is built in. Whoever can change them gets the tokens
    #[arg(long, value_name = "FOLDER")]
    web: Option<PathBuf>,
    /// GeoJSON of roads, water and names for the map to draw under the entities: see docs/map.md
    #[arg(long, value_name = "FILE")]
    backdrop: Option<PathBuf>,
    /// A PMTiles file of vector or raster tiles, as the map's base
    #[arg(long, value_name = "FILE")]
    basemap: Option<PathBuf>,
    // The stream puts the entities on TAK devices, a gain that was not measured. It is off because
    // it is one more port, with no place for a token. Turn it on if the exercise uses TAK. See
    // journal/tokens.md.
    /// Also stream Cursor-on-Target here, over TCP. It needs --cot-client-ca or --cot-no-auth
    #[arg(long, value_name = "IP:PORT", requires = "cot_clients")]
    cot: Option<SocketAddr>,
    /// What to stream, such as `kind=vehicle,fire&bbox=150.1,-33.5,150.2,-33.4&limit=500`
    #[arg(long, value_name = "QUERY", requires = "cot")]
    cot_filter: Option<String>,
    // With this, other machines can read the stream and strangers cannot. That was not measured. It
    // is off because each device needs a certificate. Turn it on whenever the stream leaves this
    // machine. No journal entry discusses it, but journal/tokens.md says why an open stream is a
    // hole.
    /// Stream over TLS, only to clients with a certificate from this authority
    #[arg(
        long,
        value_name = "PEM",
        requires = "cot",
        requires = "tls_cert",
        group = "cot_clients"
    )]
    cot_client_ca: Option<PathBuf>,
    // This spares the stream's readers their certificates, a gain that was not measured. It is off
    // because a proxy or a tunnel would show the stream to strangers. Turn it on only if all who
    // can reach this machine's loopback may see the entities. See journal/tokens.md.
    /// Stream to whoever connects, including through any proxy or tunnel. Only on loopback
    #[arg(long, requires = "cot", group = "cot_clients")]
    cot_no_auth: bool,
    // With this the director changes the clock with one click, where passing a file round takes
    // minutes. That gain was not measured. It costs five small requests a second. It is off because
    // it lends our signature: a director whom f agencies countersign can pause the world for good,
    // or run it at its top speed. Turn it on for a director whom this agency trusts with the clock.
    // See journal/countersigning.md.
    /// Sign this agency's changes of the clock without asking, so that it can direct the exercise
    #[arg(long, value_name = "AGENCY")]
    countersign: Option<String>,
    // With this the gateway ends with its parent, even if that is killed, so none is left running.
    // The gain was not measured. It is off because a service has no input, and would stop at once.
    // Turn it on when a program starts the gateway with a pipe, as the tests do. No journal entry
    // discusses it.
    /// Also stop when standard input ends
    #[arg(long, hide = true)]
    until_end_of_input: bool,
    // With this a service, which is given its key only at a start, gets the new one after a `rekey`.
    // It is off because any other gateway takes a new key from its folder, however late that comes.
    // Turn it on where something starts the gateway again. See journal/bugs/B801-the-gateways-service-kept-a-retired-key.md.
    /// Exit with 1 if the key is retired, or is not in force yet, for a service that is then started again
    #[arg(long, conflicts_with = "replay")]
    until_key_retired: bool,
    #[command(flatten)]
    replay: ReplayOptions,
    #[command(flatten)]
    connection: Connection,
}

/// A gateway that is not on the network yet.
struct Opened {
    gateway: Arc<baton_gateway::Gateway>,
    /// Those that it has beside the usual ones.
    routes: Routes,
    /// The usual folder for its tokens, if it has one.
    tokens: Option<PathBuf>,
    /// What its operator is told.
    remarks: Vec<String>,
}

impl Gateway {
    pub fn run(self) -> Result<ExitCode> {
        baton_gateway::fit_address_space()?;
        let mut watched = None;
        let Opened { gateway, routes, tokens, remarks } =
            match self.replay.open(&self.connection)? {
                Some(replay) => replay,
                None => {
                    let client = match self.connection.open_with_lanes() {
                        Err(error) if self.until_key_retired && is_for_its_key(&error) => {
                            tracing::error!("the gateway cannot start yet: {error:#}");
                            return Ok(ExitCode::FAILURE);
                        }
                        client => Arc::new(client?),
                    };
                    watched = self.until_key_retired.then(|| client.clone());
                    if self.cot_filter.is_some() {
                        glance_at_amendments(&client);
                    }
                    serve_live(client, &self.connection, self.countersign)?
                }
            };
        let advice =
            "without an agency's own folder, give --tokens a folder for the gateway's tokens";
        let folder = self.tokens.or(tokens).context(advice)?;
        let tokens = Tokens::load_or_create(&folder).context("the gateway's --tokens")?;
        let tls = match self.tls_cert.zip(self.tls_key) {
            Some((certificate, key)) => Tls::given(certificate, key),
            None => Tls::self_signed(&folder, self.listen.ip())?,
        };
        let lacks_map = self.web.is_none() && !baton_gateway::has_map();
        let settings = Settings {
            allows_plain_tokens: self.allow_plain_tokens,
            people: Some(folder.clone()),
            web: self.web,
            backdrop: self.backdrop.as_deref().map(backdrop::read).transpose()?,
            basemap: self.basemap,
            cot: self.cot.map(|listen| Cot {
                listen,
                filter: self.cot_filter.unwrap_or_default(),
                clients: self.cot_client_ca.map_or(CotClients::Anyone, CotClients::CertifiedBy),
            }),
            routes,
            ..Settings::new(self.listen, tokens, tls.clone())
        };
        let server = Server::start(gateway.clone(), settings)?;
        let map_links = MapLinks::publish(&server, &folder);
        let where_links_are = match &map_links {
            Ok(links) => format!("its links are in {}", links.path().display()),
            Err(error) => format!("its links cannot be written beside the tokens: {error}"),
        };
        let links = (TokenLink::publish(server.address(), &folder), map_links);
        let links = Arc::new(Mutex::new(Some(links)));
        let links_to_drop = Arc::downgrade(&links);
        let stop = move || {
            // The links go while the port is ours. Any later, they may be the next gateway's.
            drop(links_to_drop.upgrade().and_then(|links| links.lock().ok()?.take()));
            gateway.stop();
        };
        if self.until_end_of_input {
            stop::on_end_of_input(stop.clone())?;
        }
        let retired = watched.map(|client| on_retired_key(client, stop.clone()));
        stop::on_signal(stop)?;

        say(format!("listening on {}", server.url()))?;
        if let Some(address) = server.cot_address() {
            say(format!("Cursor-on-Target on {address}"))?;
        }
        say(format!("its tokens are in {}", folder.display()))?;
        if let Some(certificate) = tls.self_signed_certificate() {
            say(format!("tools must trust {}", certificate.display()))?;
        }
        remarks.into_iter().try_for_each(say)?;
        if lacks_map {
            say("this program was built without the live map, which takes Node: see docs/map.md")?;
        }
        // Output that is not a terminal is usually kept in a log, which is no place for a token.
        let link = io::stdout().is_terminal().then(|| server.map_link(Role::View));
        say(format!("the live map: {}", link.unwrap_or(&where_links_are)))?;
        server.wait()?;
        if let Some(error) = retired.and_then(|it| it.try_recv().ok()) {
            tracing::error!(%error, "the gateway stops");
            return Ok(ExitCode::FAILURE);
        }
        Ok(ExitCode::SUCCESS)
    }
}

/// A new key may be installed a little after its `rekey`, or before.
fn is_for_its_key(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(Error::KeyRetired | Error::NotAnAgency))
}

/// It looks twice, since the client takes a moment to change to a new key that it has.
fn on_retired_key(
    client: Arc<Client>,
    stop: impl FnOnce() + Send + 'static,
) -> mpsc::Receiver<Error> {
    let (tell, told) = mpsc::channel();
    let is_retired = move || {
        thread::sleep(Duration::from_secs(1));
        matches!(client.check_key(), Err(Error::KeyRetired))
    };
    thread::spawn(move || {
        while !(0..2).all(|_| is_retired()) {}
        _ = tell.send(Error::KeyRetired);
        stop();
    });
    told
}

fn serve_live(
    client: Arc<Client>,
    connection: &Connection,
    countersign: Option<String>,
) -> Result<Opened> {
    let tokens = connection.folder()?.tokens_folder(&agency_name(client.world(), client.agency()));
    let director = countersign.map(|name| {
        let director = connection.ask_for_agency(&client, &name).context("--countersign")?;
        let director = Some(director).filter(|director| *director != client.agency());
        director.with_context(|| format!("--countersign: {name} is not another agency"))
    });
    let (lenders, keys) = cosigners(connection, &client);
    let gateway = baton_gateway::Gateway::new(client, connection.timeout);
    gateway.cosign_with(keys, connection.identity.key_finder()?);
    if let Some(director) = director {
        gateway.countersign(director?).context("--countersign")?;
    }
    let remark = |lenders| {
        format!(
            "its changes of the clock are also signed by {lenders} as needed, unless --agency is given"
        )
    };
    let remarks = Vec::from_iter((!lenders.is_empty()).then(|| remark(listed(lenders))));
    Ok(Opened { gateway, routes: Routes::default(), tokens: Some(tokens), remarks })
}

/// Where one user holds the keys of f+1 agencies, as after `baton init`, `baton clock` signs with them
/// all. So do we. These are the others, with their agencies' names.
fn cosigners(connection: &Connection, ours: &Client) -> (Vec<String>, Vec<SecretKey>) {
    let (world, seated) = (ours.world(), ours.world().edition().seated_agencies());
    // Another agency's key that we may not read is not ours to use.
    let keys = connection.identity.agency_keys().unwrap_or_default();
    let held = keys.into_iter().filter_map(|key| Some((agency_with(world, &key).ok()?, key)));
    let others = Vec::from_iter(held.filter(|(it, _)| *it != ours.agency() && seated.contains(it)));
    let count = if others.len() < world.f() { 0 } else { others.len() };
    others.into_iter().take(count).map(|(agency, key)| (agency_name(world, agency), key)).unzip()
}
