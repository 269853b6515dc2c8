//! A world whose members all run on the test's thread, and a client that breaks the rules.

use std::{
    io::{self, Read, Write},
    net::{SocketAddr, TcpStream},
    sync::Arc,
    thread,
    time::Duration,
};

use baton_protocol::{testing::Fixture, *};
use baton_transport::{Endpoint, now};
use rustls::{
    ClientConfig, ClientConnection, DigitallySignedStruct, Error, SignatureScheme, StreamOwned,
    client::{
        AlwaysResolvesClientRawPublicKeys,
        danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
    },
    crypto::ring::sign::any_eddsa_type,
    pki_types::{CertificateDer, ServerName, UnixTime},
    sign::CertifiedKey,
};

pub struct Member {
    pub endpoint: Endpoint,
    pub events: Vec<LinkEvent>,
}

impl Member {
    pub fn poll(&mut self) {
        self.endpoint.poll(now().steady + Duration::from_millis(1), &mut self.events);
    }

    pub fn saw(&self, event: &LinkEvent) -> bool {
        self.events.contains(event)
    }

    pub fn frames(&self) -> Vec<&[u8]> {
        let frames = self.events.iter().filter_map(|event| match event {
            LinkEvent::Frame(_, frame) => Some(&frame[..]),
            _ => None,
        });
        frames.collect()
    }
}

/// Polls each member in turn until `done`.
#[track_caller]
pub fn until(members: &mut [&mut Member], mut done: impl FnMut(&[&mut Member]) -> bool) {
    let patience = now().steady + Duration::from_secs(60);
    while !done(members) {
        assert!(now().steady < patience, "it never happened");
        members.iter_mut().for_each(|member| member.poll());
    }
}

/// A world in which one server has a real address.
pub struct Stage {
    pub fixture: Fixture,
    pub address: SocketAddr,
}

impl Stage {
    pub fn listening(server: usize) -> (Self, Member) {
        let mut stage =
            Self { fixture: Fixture::grid(1, 1, 1), address: ([127, 0, 0, 1], 0).into() };
        let member = stage.restart(server);
        stage.address = member.endpoint.address().unwrap();
        (
            stage.changed(|charter| charter.servers[server].address = stage.address.to_string()),
            member,
        )
    }

    /// Servers 0 and 1, with the link up and no events.
    pub fn linked_servers() -> (Self, Member, Member) {
        let (stage, mut high) = Self::listening(1);
        let mut low = stage.member(&stage.fixture.server_keys[0]);
        low.endpoint.keep_connected(ServerId(1));
        high.endpoint.keep_connected(ServerId(0));
        until(&mut [&mut low, &mut high], |all| !all[0].events.is_empty());
        assert_eq!(low.events.split_off(0), [LinkEvent::Up(Link::Server(ServerId(1)))]);
        assert_eq!(high.events.split_off(0), [LinkEvent::Up(Link::Server(ServerId(0)))]);
        (stage, low, high)
    }

    pub fn changed(&self, change: impl FnOnce(&mut Charter)) -> Self {
        let mut charter = self.fixture.world.to_charter();
        change(&mut charter);
        let world = Arc::new(World::new(charter).unwrap());
        Self { fixture: Fixture { world, ..Fixture::grid(1, 1, 1) }, address: self.address }
    }

    pub fn member(&self, key: &SecretKey) -> Member {
        self.start(key, None)
    }

    pub fn restart(&self, server: usize) -> Member {
        self.start(&self.fixture.server_keys[server], Some(self.address))
    }

    fn start(&self, key: &SecretKey, listen: Option<SocketAddr>) -> Member {
        let endpoint = Endpoint::new(self.fixture.world.clone(), key, listen).unwrap();
        Member { endpoint, events: Vec::new() }
    }

    /// A client connected to server 1, and the server's name for it.
    pub fn client_of(&self, server: &mut Member, agency: usize) -> (Member, Link) {
        let mut client = self.member(&self.fixture.agency_keys[agency]);
        client.endpoint.keep_connected(ServerId(1));
        until(&mut [&mut client, server], |all| !all[0].events.is_empty());
        assert_eq!(client.events.split_off(0), [LinkEvent::Up(Link::Server(ServerId(1)))]);
        let Some(LinkEvent::Up(link)) = server.events.pop() else { panic!("the server saw none") };
        (client, link)
    }

    /// Shows one key, signs with another, sends any bytes, and returns all that the server says
    /// before it hangs up.
    pub fn by_hand(
        &self,
        server: &mut Member,
        held: &SecretKey,
        shown: PublicKey,
        bytes: &[u8],
    ) -> Vec<u8> {
        let mut stream = tls_client(&self.fixture.world, self.address, held, shown).unwrap();
        let bytes = bytes.to_vec();
        let talk = thread::spawn(move || {
            let mut heard = Vec::new();
            _ = stream.write_all(&bytes).and_then(|()| stream.read_to_end(&mut heard));
            heard
        });
        until(&mut [server], |_| talk.is_finished());
        talk.join().unwrap()
    }
}

pub type TlsStream = StreamOwned<ClientConnection, TcpStream>;

/// Connects without a knock. The handshake happens at the first read or write.
pub fn tls_client(
    world: &World,
    address: SocketAddr,
    held: &SecretKey,
    shown: PublicKey,
) -> io::Result<TlsStream> {
    let secret = [b"0.\x02\x01\x000\x05\x06\x03+ep\x04\x22\x04\x20", &held.seed()[..]].concat();
    let public = [b"0*0\x05\x06\x03+ep\x03\x21\x00", &shown.0[..]].concat();
    let identity = CertifiedKey::new(vec![public.into()], any_eddsa_type(&secret.into()).unwrap());
    #[allow(deprecated, reason = "the only provider that is built is ring")]
    let mut config = ClientConfig::builder()
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(Anyone))
        .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(
            identity.into(),
        )));
    config.alpn_protocols = vec![format!("baton/{FORMAT}/{}", world.id()).into()];
    let session = ClientConnection::new(config.into(), "any".try_into().unwrap()).unwrap();
    Ok(StreamOwned::new(session, TcpStream::connect(address)?))
}

#[derive(Debug)]
struct Anyone;

type Verified = Result<HandshakeSignatureValid, Error>;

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
    ) -> Verified {
        Ok(HandshakeSignatureValid::assertion())
    }

    fn verify_tls13_signature(
        &self,
        _: &[u8],
        _: &CertificateDer,
        _: &DigitallySignedStruct,
    ) -> Verified {
        Ok(HandshakeSignatureValid::assertion())
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        vec![SignatureScheme::ED25519]
    }

    fn requires_raw_public_keys(&self) -> bool {
        true
    }
}
