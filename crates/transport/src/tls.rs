//! Mutual TLS 1.3 with raw Ed25519 keys (RFC 7250). The world's list of keys is the only
//! authority, and the format and the world's id are the application protocol, so a key that
//! belongs to two worlds cannot be led from one into the other.

use std::sync::Arc;

use baton_protocol::{Party, PublicKey, SecretKey, ServerId, World};
use rustls::{
    CertificateError, ClientConfig, ClientConnection, Connection, DigitallySignedStruct,
    DistinguishedName, Error, ServerConfig, ServerConnection, SignatureScheme,
    client::{
        AlwaysResolvesClientRawPublicKeys, Resumption,
        danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
    },
    crypto::{CryptoProvider, ring, verify_tls13_signature_with_raw_key},
    pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime},
    server::{
        AlwaysResolvesServerRawPublicKeys, NoServerSessionStorage,
        danger::{ClientCertVerified, ClientCertVerifier},
    },
    sign::CertifiedKey,
    version::TLS13,
};

/// What comes before an Ed25519 key's 32 bytes in DER (RFC 8410).
const PUBLIC_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";
const SECRET_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

pub const WRONG_KEY: Error =
    Error::InvalidCertificate(CertificateError::ApplicationVerificationFailure);

/// One member's side of every handshake.
pub struct Tls {
    members: Members,
    protocol: Vec<u8>,
    dialling: ClientConfig,
    accepting: Arc<ServerConfig>,
}

impl Tls {
    pub fn new(world: Arc<World>, key: &SecretKey) -> Result<Self, Error> {
        #[allow(deprecated, reason = "ring has no post-quantum key exchange, and builds anywhere")]
        let mut provider = ring::default_provider();
        // The faster AES first; at 128 bits it is as strong as the keys that sign everything.
        provider.cipher_suites = vec![
            ring::cipher_suite::TLS13_AES_128_GCM_SHA256,
            ring::cipher_suite::TLS13_CHACHA20_POLY1305_SHA256,
        ];
        // The provider would choose P-384, which takes several times as long as the rest of a handshake.
        provider.kx_groups = vec![ring::kx_group::X25519];
        let provider = Arc::new(provider);
        let secret = PrivatePkcs8KeyDer::from([SECRET_PREFIX, key.seed()].concat());
        let public = CertificateDer::from([PUBLIC_PREFIX, &key.public().0].concat());
        let signer = provider.key_provider.load_private_key(secret.into())?;
        let identity = Arc::new(CertifiedKey::new(vec![public], signer));
        let protocol = crate::format::protocol(&world);
        let members = Members { world, provider: provider.clone(), only: None };

        let mut dialling = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&TLS13])?
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(members.clone()))
            .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(
                identity.clone(),
            )));
        dialling.alpn_protocols = vec![protocol.clone()];
        // Resumption would make a second handshake with a peer cheaper, by how much was not
        // measured. It is off so that every link proves its key anew. Turn it on only if handshakes
        // prove costly, and if a retired key cannot then resume. No journal entry discusses it.
        dialling.resumption = Resumption::disabled();
        dialling.enable_sni = false;

        let mut accepting = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&TLS13])?
            .with_client_cert_verifier(Arc::new(members.clone()))
            .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(identity)));
        accepting.alpn_protocols = vec![protocol.clone()];
        accepting.session_storage = Arc::new(NoServerSessionStorage {});
        accepting.send_tls13_tickets = 0;

        Ok(Self { members, protocol, dialling, accepting: Arc::new(accepting) })
    }

    /// Starts a handshake that only this server can finish.
    pub fn dial(&self, server: ServerId) -> Result<Connection, Error> {
        let mut config = self.dialling.clone();
        let only = Members { only: Some(Party::Server(server)), ..self.members.clone() };
        config.dangerous().set_certificate_verifier(Arc::new(only));
        let unused = ServerName::try_from("baton").expect("a valid host name");
        ClientConnection::new(Arc::new(config), unused).map(Connection::from)
    }

    /// Starts a handshake that any member can finish.
    pub fn accept(&self) -> Result<Connection, Error> {
        ServerConnection::new(self.accepting.clone()).map(Connection::from)
    }

    /// Who finished a handshake.
    pub fn peer_of(&self, session: &Connection) -> Result<Party, Error> {
        // Check the protocol here too, because TLS lets a peer that names none finish the
        // handshake.
        if session.alpn_protocol() != Some(&self.protocol) {
            return Err(Error::NoApplicationProtocol);
        }
        let key = session.peer_certificates().and_then(<[_]>::first);
        self.members.holder_of(key.ok_or(Error::NoCertificatesPresented)?)
    }
}

/// Admits the world's members, or only one of them.
#[derive(Clone, Debug)]
struct Members {
    world: Arc<World>,
    provider: Arc<CryptoProvider>,
    only: Option<Party>,
}

impl Members {
    fn holder_of(&self, key: &[u8]) -> Result<Party, Error> {
        key.strip_prefix(PUBLIC_PREFIX)
            .and_then(|key| self.world.edition().party_with(&PublicKey(key.try_into().ok()?)))
            .filter(|party| self.only.is_none_or(|only| only == *party))
            .ok_or(WRONG_KEY)
    }
}

/// rustls has a verifier trait for each side, and these methods are the same in both.
macro_rules! raw_ed25519_signatures {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer<'_>,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(rustls::PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            key: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            let algorithms = &self.provider.signature_verification_algorithms;
            verify_tls13_signature_with_raw_key(message, &key[..].into(), signature, algorithms)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for Members {
    raw_ed25519_signatures!();

    fn verify_server_cert(
        &self,
        key: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.holder_of(key).map(|_| ServerCertVerified::assertion())
    }
}

impl ClientCertVerifier for Members {
    raw_ed25519_signatures!();

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        key: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.holder_of(key).map(|_| ClientCertVerified::assertion())
    }
}

#[cfg(test)]
mod tests;
