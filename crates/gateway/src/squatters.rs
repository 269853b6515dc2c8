//! Connections to our port that someone else accepted before we had it.
//!
//! A browser would go on using such a connection. Whoever kept it could tell the browser the name of
//! our run, and be sent a pass that works. None can be added once we listen, so one look is enough.

use std::{
    fs,
    io::{self, ErrorKind},
    net::{IpAddr, Ipv6Addr, SocketAddr},
};

/// A user, other than these, who holds a connection that was made to this address. Only Linux tells.
pub fn find(address: SocketAddr, trusted: &[u32]) -> io::Result<Option<u32>> {
    for path in ["/proc/net/tcp", "/proc/net/tcp6"] {
        let table = match fs::read_to_string(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => continue,
            table => table?,
        };
        let mut sockets = table.lines().filter_map(held_connection);
        if let Some((_, user)) =
            sockets.find(|(it, user)| *it == address && !trusted.contains(user))
        {
            return Ok(Some(user));
        }
    }
    Ok(None)
}

/// The local address and the user in a line of the table, if some process can still use the connection.
fn held_connection(line: &str) -> Option<(SocketAddr, u32)> {
    const LISTENING: &str = "0A";
    let [_, local, _, state, _, _, _, user, _, inode, ..] =
        Vec::from_iter(line.split_whitespace())[..]
    else {
        return None;
    };
    let (words, port) = local.split_once(':').filter(|_| state != LISTENING && inode != "0")?;
    let word = |at| Some(u32::from_str_radix(words.get(at..at + 8)?, 16).ok()?.to_ne_bytes());
    let ip = match words.len() {
        8 => IpAddr::from(word(0)?),
        _ => {
            let bytes = [word(0)?, word(8)?, word(16)?, word(24)?].concat();
            Ipv6Addr::from(<[u8; 16]>::try_from(bytes).ok()?).to_canonical()
        }
    };
    Some((SocketAddr::new(ip, u16::from_str_radix(port, 16).ok()?), user.parse().ok()?))
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::net::{TcpListener, TcpStream};

    use super::*;

    #[test]
    fn only_a_connection_that_a_stranger_has_accepted_and_kept_is_found() {
        let us = rustix::process::geteuid().as_raw();
        let port = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = port.local_addr().unwrap();
        let _browser = TcpStream::connect(address).unwrap();
        assert_eq!(find(address, &[]).unwrap(), None, "it is still in the queue");
        let kept = port.accept().unwrap();
        assert_eq!((find(address, &[]).unwrap(), find(address, &[us]).unwrap()), (Some(us), None));
        drop(kept);
        assert_eq!(find(address, &[]).unwrap(), None);
    }
}
