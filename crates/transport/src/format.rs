//! A link's format, which the dialler names in its TLS hello, beside the world's id.
//!
//! TLS refuses another format by itself, but its alert does not say which one was wanted. So the
//! listener reads the dialler's format from the hello, and writes its own after the alert. Neither
//! is authenticated: they only word the complaint about a connection that has failed already.

use baton_protocol::{AnotherFormat, FORMAT, Format, World};
use rustls::{AlertDescription, Connection, Error, server::Acceptor};

const PROTOCOL_PREFIX: &str = "baton/";
/// Marks the note that the listener writes after the alert. The listener's format follows it.
const NOTE: &[u8] = b"baton format";

/// The name of the application protocol (ALPN).
pub fn protocol(world: &World) -> Vec<u8> {
    format!("{PROTOCOL_PREFIX}{FORMAT}/{}", world.id()).into_bytes()
}

/// What to send when `error` has ended a session, so that the other operator learns what is wrong.
/// It must be written in one piece, for the note to arrive with the alert.
pub fn last_words(session: &mut Connection, error: &Error, ours: Format) -> Vec<u8> {
    let mut words = Vec::new();
    session.write_tls(&mut words).expect("writing to memory cannot fail");
    if *error == Error::NoApplicationProtocol {
        words.extend(NOTE.iter().chain(&ours.0.to_le_bytes()));
    }
    words
}

/// Both formats, if they are why reading `wire` ended in `error`.
pub fn mismatch(error: &Error, wire: &[u8], ours: Format) -> Option<AnotherFormat> {
    let theirs = match error {
        Error::NoApplicationProtocol => named_in_hello(wire)?,
        Error::AlertReceived(AlertDescription::NoApplicationProtocol) => named_in_note(wire)?,
        _ => return None,
    };
    ours.require_same(theirs).err()
}

fn named_in_hello(mut wire: &[u8]) -> Option<Format> {
    let mut acceptor = Acceptor::default();
    acceptor.read_tls(&mut wire).ok()?;
    let accepted = acceptor.accept().ok()??;
    let protocol = str::from_utf8(accepted.client_hello().alpn()?.next()?).ok()?;
    protocol.strip_prefix(PROTOCOL_PREFIX)?.split_once('/')?.0.parse().ok()
}

fn named_in_note(wire: &[u8]) -> Option<Format> {
    let (before, number) = wire.split_last_chunk()?;
    before.ends_with(NOTE).then_some(Format(u16::from_le_bytes(*number)))
}
