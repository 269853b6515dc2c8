//! Just enough HTTP for a scraper: one request at a time, bounded in size and in time. The small
//! server libraries start a thread for each connection, so a stranger could use them to starve the
//! server's own thread.

use std::{
    io::{self, Read, Write},
    net::{SocketAddr, TcpListener, TcpStream},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use prometheus::{Registry, TEXT_FORMAT, TextEncoder};

const REQUEST_BYTES_MAX: usize = 8 << 10;
const HEADERS_MAX: usize = 64;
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

fn serve(listener: &TcpListener, page: impl Fn(&str) -> Page) {
    for stream in listener.incoming() {
        if let Err(error) = stream.and_then(|stream| answer(stream, &page)) {
            tracing::debug!(%error, "a request for metrics failed");
        }
        thread::sleep(REST);
    }
}

fn answer(mut stream: TcpStream, page: impl Fn(&str) -> Page) -> io::Result<()> {
    let (mut bytes, mut filled) = ([0; REQUEST_BYTES_MAX], 0);
    let deadline = Instant::now() + PATIENCE;
    let Page { status, content_type, body } = loop {
        // A timeout of zero is an error, which is what a passed deadline should be.
        stream.set_read_timeout(Some(deadline.saturating_duration_since(Instant::now())))?;
        let read = stream.read(&mut bytes[filled..])?;
        filled += read;
        let mut headers = [httparse::EMPTY_HEADER; HEADERS_MAX];
        let mut request = httparse::Request::new(&mut headers);
        match (request.parse(&bytes[..filled]), request.method, request.path) {
            (Ok(httparse::Status::Partial), ..) if read > 0 => {}
            (Ok(httparse::Status::Complete(_)), Some("GET"), Some(target)) => {
                break page(target.split_once('?').map_or(target, |(path, _)| path));
            }
            _ => break Page::plain("400 Bad Request", "expected a GET of at most 8 KiB"),
        }
    };
    let (length, close) = (body.len(), "Connection: close");
    let head = format!("Content-Type: {content_type}\r\nContent-Length: {length}\r\n{close}");
    stream.set_write_timeout(Some(PATIENCE))?;
    stream.write_all(format!("HTTP/1.1 {status}\r\n{head}\r\n\r\n{body}").as_bytes())
}
