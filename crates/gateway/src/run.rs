//! Passes, which stand in for the tokens during one run of one gateway.
//!
//! Without TLS a tool cannot tell who is listening on the gateway's port, and any user of the
//! machine may be, once the gateway has stopped. So Python and the map keep their token to
//! themselves, and send a pass that they make from it and from the name of the gateway's run. Nobody
//! can know the name of a run that has yet to begin, so a pass that goes astray opens nothing.

use std::net::SocketAddr;

use ring::hmac;

use crate::{Role, Tokens};

/// The name of one run: `ADDRESS/NONCE`. It is no secret. With the address, a tool can refuse to make
/// a pass for another gateway that has the same tokens, whose name an impostor could pass on.
pub struct Run(String);

impl Run {
    pub fn begin(address: SocketAddr) -> Self {
        Self(format!("{address}/{}", hex::encode(rand::random::<[u8; 16]>())))
    }

    pub fn name(&self) -> &str {
        &self.0
    }

    pub fn passes(&self, tokens: &Tokens) -> Tokens {
        let pass = |role| keyed_hash(tokens.get(role), &self.0);
        Tokens::new(Role::ALL.map(pass)).expect("different tokens give different passes")
    }

    /// Shows a caller that its answer comes from a holder of its token. The text is never the name
    /// of a run, so a proof is never a pass.
    pub fn proof(&self, token: &str, challenge: &str) -> String {
        keyed_hash(token, &format!("proof of {} for {challenge}", self.0))
    }
}

fn keyed_hash(token: &str, text: &str) -> String {
    let key = hmac::Key::new(hmac::HMAC_SHA256, token.as_bytes());
    hex::encode(hmac::sign(&key, text.as_bytes()))
}
