//! Just enough HTTP for a scraper: one thread, and requests that are bounded in size and in time.
//! The small server libraries start a thread for each connection, so a stranger could use them to
//! starve the server's own thread.

use std::{
    collections::VecDeque,
    io::{self, ErrorKind, Read, Write},
    net::{SocketAddr, TcpListener, TcpStream},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use prometheus::{Registry, TEXT_FORMAT, TextEncoder};

const REQUEST_BYTES_MAX: usize = 8 << 10;
const HEADERS_MAX: usize = 64;
/// So many may be slow to ask. Each newcomer then pushes out the oldest.
const CALLERS_MAX: usize = 16;
const PATIENCE: Duration = Duration::from_secs(2);
/// The pause between requests, so that a flood costs a small part of one core.
const REST: Duration = Duration::from_millis(20);

pub struct Page {
    pub status: &'static str,
    pub content_type: &'static str,
    pub body: String,
}

impl Page {
    pub fn plain(status: &'static str, text: &str) -> Self {
        Self { status, content_type: "text/plain; charset=utf-8", body: format!("{text}\n") }
    }

    pub fn of_metrics(registry: &Registry) -> Self {
        let body = TextEncoder::new().encode_to_string(&registry.gather());
        Self {
            status: "200 OK",
            content_type: TEXT_FORMAT,
            body: body.expect("the names are our own"),
        }
    }
}

/// Serves pages on a thread of its own. Returns the address that it got, which matters if the port was 0.
pub fn listen(
    address: SocketAddr,
    page: impl Fn(&str) -> Page + Send + 'static,
) -> Result<SocketAddr> {
    let problem = || format!("cannot serve metrics on {address}");
    let listener = baton_transport::listen(address).with_context(problem)?;
    let address = listener.local_addr()?;
    thread::Builder::new().name("metrics".into()).spawn(move || serve(&listener, page))?;
    Ok(address)
}

/// A connection whose request is on its way.
struct Caller {
    stream: TcpStream,
    request: Vec<u8>,
    came: Instant,
}

fn serve(listener: &TcpListener, page: impl Fn(&str) -> Page) {
    let mut callers = VecDeque::new();
    loop {
        // Only half are new at a time, so each is looked at twice before it can be pushed out.
        for _ in 0..CALLERS_MAX / 2 {
            let Ok(caller) = accept(listener, callers.is_empty()) else { break };
            callers.drain(..callers.len() / CALLERS_MAX);
            callers.push_back(caller);
        }
        callers.retain_mut(|caller| match answer(caller, &page) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => caller.came.elapsed() < PATIENCE,
            ended => {
                tracing::debug!(?ended, "a request for metrics has ended");
                thread::sleep(REST);
                false
            }
        });
        thread::sleep(REST);
    }
}

fn accept(listener: &TcpListener, waits: bool) -> io::Result<Caller> {
    listener.set_nonblocking(!waits)?;
    let (stream, _) = listener.accept()?;
    stream.set_nonblocking(true)?;
    Ok(Caller { stream, request: Vec::new(), came: Instant::now() })
}

/// It fails with `WouldBlock` until the request is whole.
fn answer(caller: &mut Caller, page: impl Fn(&str) -> Page) -> io::Result<()> {
    let (Caller { stream, request: bytes, .. }, mut more) = (caller, [0; REQUEST_BYTES_MAX]);
    let Page { status, content_type, body } = loop {
        let read = stream.read(&mut more[..REQUEST_BYTES_MAX - bytes.len()])?;
        bytes.extend(&more[..read]);
        let mut headers = [httparse::EMPTY_HEADER; HEADERS_MAX];
        let mut request = httparse::Request::new(&mut headers);
        match (request.parse(bytes), request.method, request.path) {
            (Ok(httparse::Status::Partial), ..) if read > 0 => {}
            (Ok(httparse::Status::Complete(_)), Some("GET"), Some(target)) => {
                break page(target.split_once('?').map_or(target, |(path, _)| path));
            }
            _ => break Page::plain("400 Bad Request", "expected a GET of at most 8 KiB"),
        }
    };
    stream.set_nonblocking(false)?;
    let (length, close) = (body.len(), "Connection: close");
    let head = format!("Content-Type: {content_type}\r\nContent-Length: {length}\r\n{close}");
    stream.set_write_timeout(Some(PATIENCE))?;
    stream.write_all(format!("HTTP/1.1 {status}\r\n{head}\r\n\r\n{body}").as_bytes())
}
