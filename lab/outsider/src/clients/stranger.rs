//! Someone who has the world file and no key in it, with a TLS client of their own.

use std::{
    io::{Read, Write},
    net::TcpStream,
    sync::Arc,
    time::Duration,
};

use anyhow::Result;
use baton_protocol::{Party, Request, SecretKey, ServerId, World, encode};
use baton_setup::new_key;
use rustls::{
    ClientConfig, ClientConnection, DigitallySignedStruct, Error, SignatureScheme, StreamOwned,
    client::{
        AlwaysResolvesClientRawPublicKeys,
        danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
    },
    crypto::ring,
    pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime},
    sign::CertifiedKey,
};

use super::Board;
use crate::{process::sleep_ms, record::Fact, stage::Stage};

/// Knocks as a stranger, or as one who shows a member's public key. Then knocks as that member,
/// since silence proves nothing unless the same knock can get an answer.
pub fn knock(stage: &Stage, board: &Board) {
    let (stranger, member) = (new_key(), stage.key(Party::Agency(stage.intruder)));
    let servers = stage.world.edition().server_ids().collect::<Vec<_>>().into_iter().cycle();
    let shown = [&stranger, &member, &stranger].into_iter().cycle();
    for (server, shown) in servers.zip(shown).take_while(|_| board.is_loading()) {
        let heard = |shown, key| ask_status(&stage.world, server, shown, key).unwrap_or(0) as u64;
        let (stranger, member) = (heard(shown, &stranger), heard(&member, &member));
        stage.note(Fact::Knocked { server, stranger, member });
        sleep_ms(300);
    }
}

/// How many bytes come back, after the handshake.
fn ask_status(
    world: &World,
    server: ServerId,
    shown: &SecretKey,
    key: &SecretKey,
) -> Result<usize> {
    // The DER of RFC 8410.
    let public = hex::decode(format!("302a300506032b6570032100{}", shown.public()))?;
    let secret =
        hex::decode(format!("302e020100300506032b657004220420{}", hex::encode(key.seed())))?;
    #[allow(deprecated, reason = "it is the provider that the servers are built with")]
    let provider = Arc::new(ring::default_provider());
    let signer = provider.key_provider.load_private_key(PrivatePkcs8KeyDer::from(secret).into())?;
    let identity = Arc::new(CertifiedKey::new(vec![public.into()], signer));
    let mut config = ClientConfig::builder_with_provider(provider)
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(Anyone))
        .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(identity)));
    config.alpn_protocols =
        vec![format!("baton/{}/{}", baton_protocol::FORMAT, world.id()).into_bytes()];

    let socket = TcpStream::connect(&world.edition().server(server).address)?;
    socket.set_read_timeout(Some(Duration::from_millis(500)))?;
    let session = ClientConnection::new(Arc::new(config), ServerName::try_from("baton")?)?;
    let mut stream = StreamOwned::new(session, socket);
    // A frame is its length and its bytes, which is how a list of bytes is encoded.
    stream.write_all(&encode(&encode(&Request::Status)))?;
    Ok(stream.read(&mut [0; 256])?)
}

/// The stranger does not care who answers.
#[derive(Debug)]
struct Anyone;

impl ServerCertVerifier for Anyone {
    fn verify_server_cert(
        &self,
        _: &CertificateDer,
        _: &[CertificateDer],
        _: &ServerName,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        _: &[u8],
        _: &CertificateDer,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        Ok(HandshakeSignatureValid::assertion())
    }

    fn verify_tls13_signature(
        &self,
        _: &[u8],
        _: &CertificateDer,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        Ok(HandshakeSignatureValid::assertion())
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        vec![SignatureScheme::ED25519]
    }

    fn requires_raw_public_keys(&self) -> bool {
        true
    }
}
