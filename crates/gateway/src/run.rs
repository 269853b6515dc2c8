//! Passes, which stand in for the tokens on a connection without TLS, during one run of one gateway.
//!
//! A browser does not trust the gateway's own certificate, so the printed link opens the map without
//! TLS. Any user of the machine may answer there, once the gateway has stopped. So the link has a
//! token of the run's own, and the page sends only a pass that it makes from that and from the run's
//! name. The token that it keeps back lets it check the gateway's proofs.
//!
//! A tool that has no TLS can make a pass from a lasting token in the same way. Nobody can know the
//! name of a run that has yet to begin, so a pass that goes astray opens nothing.

use std::net::SocketAddr;

use ring::hmac;
use tokio_util::sync::CancellationToken;

use crate::{Role, Tokens};

/// The name of one run: `ADDRESS/NONCE`. It is no secret. With the address, a tool can refuse to make
/// a pass for another gateway that has the same tokens, whose name an impostor could pass on.
pub struct Run {
    name: String,
    ending: CancellationToken,
}

impl Run {
    pub fn begin(address: SocketAddr, ending: CancellationToken) -> Self {
        Self { name: format!("{address}/{}", hex::encode(rand::random::<[u8; 16]>())), ending }
    }

    pub fn name(&self) -> &str {
        &self.name
    }

    pub fn passes(&self, tokens: &Tokens) -> Tokens {
        derive(tokens, &self.name)
    }

    /// Tokens that end with this run. Neither a pass nor a proof gives them away.
    pub fn own_tokens(&self, lasting: &Tokens) -> Tokens {
        derive(lasting, &format!("token of {}", self.name))
    }

    /// Shows a caller that its answer comes from a holder of its token. The text is never the name
    /// of a run, so a proof is never a pass.
    ///
    /// A run that is ending gives none. Its port is free, and whoever has taken it could pass on a
    /// challenge over a connection that is still open.
    pub fn proof(&self, token: &str, challenge: &str) -> Option<String> {
        let text = format!("proof of {} for {challenge}", self.name);
        (!self.ending.is_cancelled()).then(|| keyed_hash(token, &text))
    }
}

fn derive(tokens: &Tokens, text: &str) -> Tokens {
    let derived = Role::ALL.map(|role| keyed_hash(tokens.get(role), text));
    Tokens::new(derived).expect("different tokens give different hashes")
}

fn keyed_hash(token: &str, text: &str) -> String {
    let key = hmac::Key::new(hmac::HMAC_SHA256, token.as_bytes());
    hex::encode(hmac::sign(&key, text.as_bytes()))
}
