//! Passes, which stand in for the tokens during one run of one gateway.
//!
//! Without TLS a tool cannot tell who is listening on the gateway's port, and any user of the
//! machine may be, once the gateway has stopped. So Python and the map keep their token to
//! themselves, and send a pass that they make from it and from the name of the gateway's run. Nobody
//! can know the name of a run that has yet to begin, so a pass that goes astray opens nothing.
//!
//! A link to the map must not have a lasting token either. Nor can it have a pass: the page needs a secret
//! that it never sends, to check the gateway's proofs with. So each run also has tokens of its own.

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
