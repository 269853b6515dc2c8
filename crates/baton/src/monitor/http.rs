//! Just enough HTTP for a scraper: one thread, and requests that are bounded in size and in time.
//! The small server libraries start a thread for each connection, so a stranger could use them to
//! starve the server's own thread.

use std::{
    collections::VecDeque,
    io::{self, ErrorKind, Read, Write},
    mem,
    net::{SocketAddr, TcpListener, TcpStream},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use baton_gateway::Detail;
use prometheus::{Registry, TEXT_FORMAT};

const REQUEST_BYTES_MAX: usize = 8 << 10;
const HEADERS_MAX: usize = 64;
/// So many may be slow to ask, and as many to read. Each newcomer then pushes out the oldest.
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
        Self::in_detail(registry, Detail::All)
    }

    pub fn in_detail(registry: &Registry, detail: Detail) -> Self {
        Self { status: "200 OK", content_type: TEXT_FORMAT, body: detail.render(registry) }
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

/// A connection whose answer is on its way.
struct Reader {
    stream: TcpStream,
    unsent: VecDeque<u8>,
    got_on: Instant,
}

impl Reader {
    /// Says whether there is more to send later.
    fn send_more(&mut self) -> bool {
        while !self.unsent.is_empty() {
            match self.stream.write(self.unsent.as_slices().0) {
                Ok(sent) => drop(self.unsent.drain(..sent)),
                Err(error) => {
                    return error.kind() == ErrorKind::WouldBlock
                        && self.got_on.elapsed() < PATIENCE;
                }
            }
            self.got_on = Instant::now();
        }
        false
    }
}

fn serve(listener: &TcpListener, page: impl Fn(&str) -> Page) {
    let (mut callers, mut readers) = (VecDeque::new(), VecDeque::new());
    loop {
        // Only half are new at a time, so each is looked at twice before it can be pushed out.
        for _ in 0..CALLERS_MAX / 2 {
            let Ok(caller) = accept(listener, callers.is_empty() && readers.is_empty()) else {
                break;
            };
            callers.drain(..callers.len() / CALLERS_MAX);
            callers.push_back(caller);
        }
        for mut caller in mem::take(&mut callers) {
            match answer(&mut caller, &page) {
                Ok(bytes) => {
                    let (stream, unsent, got_on) = (caller.stream, bytes.into(), Instant::now());
                    readers.push_back(Reader { stream, unsent, got_on });
                    readers.retain_mut(Reader::send_more);
                    readers.drain(..readers.len().saturating_sub(CALLERS_MAX));
                    thread::sleep(REST);
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    callers.extend((caller.came.elapsed() < PATIENCE).then_some(caller));
                }
                Err(error) => tracing::debug!(%error, "a request for metrics has failed"),
            }
        }
        readers.retain_mut(Reader::send_more);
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
fn answer(caller: &mut Caller, page: impl Fn(&str) -> Page) -> io::Result<Vec<u8>> {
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
    let (length, close) = (body.len(), "Connection: close");
    let head = format!("Content-Type: {content_type}\r\nContent-Length: {length}\r\n{close}");
    Ok(format!("HTTP/1.1 {status}\r\n{head}\r\n\r\n{body}").into_bytes())
}

#[cfg(test)]
mod tests {
    use super::*;

    const DEADLINE: Duration = Duration::from_secs(60);
    /// More than a connection's buffers take.
    const LARGE_BYTES: usize = 8 << 20;

    fn ask(address: SocketAddr) -> TcpStream {
        let mut stream = TcpStream::connect(address).unwrap();
        stream.set_read_timeout(Some(DEADLINE)).unwrap();
        stream.write_all(b"GET /metrics HTTP/1.1\r\n\r\n").unwrap();
        stream
    }

    fn port(page_bytes: usize) -> SocketAddr {
        let page = move |_: &str| Page::plain("200 OK", &"x".repeat(page_bytes));
        listen(([127, 0, 0, 1], 0).into(), page).unwrap()
    }

    #[test]
    fn callers_who_do_not_read_do_not_hold_up_a_scrape() {
        let address = port(LARGE_BYTES);
        // One after the other, they would take twice as long as the scrape waits.
        let _deaf = Vec::from_iter((0..DEADLINE.as_secs()).map(|_| ask(address)));
        assert!(io::read_to_string(ask(address)).unwrap().len() > LARGE_BYTES);
    }

    #[test]
    #[should_panic(expected = "known issue K22")]
    fn a_caller_with_no_password_is_told_nothing() {
        let answer = io::read_to_string(ask(port(1))).unwrap();
        assert!(!answer.contains("200 OK"), "known issue K22: a metrics port has no password");
    }
}
