//! Handshakes in memory, each sound except for one thing.

use baton_protocol::{AgencyId, Charter, FORMAT, Format, testing::Fixture};

use super::*;

const DIALLED: ServerId = ServerId(1);
const BAD_SIGNATURE: Error = Error::InvalidCertificate(CertificateError::BadSignature);

#[derive(Debug, PartialEq)]
enum Refused {
    ByDialler(Error),
    ByListener(Error),
}

fn tls(fixture: &Fixture, key: &SecretKey) -> Tls {
    Tls::new(fixture.world.clone(), key).unwrap()
}

/// An agency, and the server that it dials.
fn honest(fixture: &Fixture) -> (Tls, Tls) {
    (tls(fixture, &fixture.agency_keys[2]), tls(fixture, &fixture.server_keys[1]))
}

fn pass(from: &mut Connection, to: &mut Connection) -> Result<(), Error> {
    let mut wire = Vec::new();
    while from.wants_write() {
        from.write_tls(&mut wire).unwrap();
    }
    to.read_tls(&mut &wire[..]).unwrap();
    to.process_new_packets().map(drop)
}

/// Whom the dialler and the listener each take the other for.
fn shake(dialler: &Tls, listener: &Tls) -> Result<[Result<Party, Error>; 2], Refused> {
    let (mut dialling, mut listening) =
        (dialler.dial(DIALLED).unwrap(), listener.accept().unwrap());
    for _ in 0..2 {
        pass(&mut dialling, &mut listening).map_err(Refused::ByListener)?;
        pass(&mut listening, &mut dialling).map_err(Refused::ByDialler)?;
    }
    assert!(!dialling.is_handshaking() && !listening.is_handshaking());
    Ok([dialler.peer_of(&dialling), listener.peer_of(&listening)])
}

/// Shows one key, and signs with another.
fn impostor(tls: &Tls, shown: &SecretKey, held: &SecretKey) -> Arc<CertifiedKey> {
    let secret = PrivatePkcs8KeyDer::from([SECRET_PREFIX, held.seed()].concat());
    let signer = tls.members.provider.key_provider.load_private_key(secret.into()).unwrap();
    Arc::new(CertifiedKey::new(vec![[PUBLIC_PREFIX, &shown.public().0].concat().into()], signer))
}

#[test]
fn each_side_knows_the_other_by_its_key() {
    let fixture = Fixture::grid(1, 1, 1);
    let ((agency, server), dialled) = (honest(&fixture), || Ok(Party::Server(DIALLED)));
    assert_eq!(shake(&agency, &server), Ok([dialled(), Ok(Party::Agency(AgencyId(2)))]));
    let mate = tls(&fixture, &fixture.server_keys[2]);
    assert_eq!(shake(&mate, &server), Ok([dialled(), Ok(Party::Server(ServerId(2)))]));
}

#[test]
fn only_the_server_that_was_dialled_may_answer() {
    let (fixture, outsider) = (Fixture::grid(1, 1, 1), SecretKey::from_seed([200; 32]));
    for key in [&fixture.server_keys[2], &fixture.agency_keys[1], &outsider] {
        let answer = shake(&honest(&fixture).0, &tls(&fixture, key));
        assert_eq!(answer, Err(Refused::ByDialler(WRONG_KEY)));
    }
}

#[test]
fn only_a_member_may_dial() {
    let fixture = Fixture::grid(1, 1, 1);
    let (outsider, server) = (tls(&fixture, &SecretKey::from_seed([200; 32])), honest(&fixture).1);
    assert_eq!(shake(&outsider, &server), Err(Refused::ByListener(WRONG_KEY)));
}

#[test]
fn each_side_must_hold_the_key_that_it_shows() {
    let fixture = Fixture::grid(1, 1, 1);
    let (mut agency, mut server) = honest(&fixture);
    let shown = impostor(&agency, &fixture.agency_keys[2], &fixture.agency_keys[3]);
    agency.dialling.client_auth_cert_resolver =
        Arc::new(AlwaysResolvesClientRawPublicKeys::new(shown));
    assert_eq!(shake(&agency, &server), Err(Refused::ByListener(BAD_SIGNATURE)));
    let shown = impostor(&server, &fixture.server_keys[1], &fixture.server_keys[3]);
    Arc::make_mut(&mut server.accepting).cert_resolver =
        Arc::new(AlwaysResolvesServerRawPublicKeys::new(shown));
    assert_eq!(shake(&honest(&fixture).0, &server), Err(Refused::ByDialler(BAD_SIGNATURE)));
}

/// The signature is checked against all that is shown, so a member's key must be all of it.
#[test]
fn a_members_key_counts_only_when_it_is_shown_alone_as_an_ed25519_key() {
    let fixture = Fixture::grid(1, 1, 1);
    let (members, key) = (honest(&fixture).1.members, fixture.agency_keys[2].public().0);
    let shown = [PUBLIC_PREFIX, &key].concat();
    assert_eq!(members.holder_of(&shown), Ok(Party::Agency(AgencyId(2))));
    let mut x25519 = shown.clone();
    x25519[8] = 0x6e;
    for other in [x25519, key.to_vec(), [&shown[..], &[0]].concat(), [&shown[..], &key].concat()] {
        assert_eq!(members.holder_of(&other), Err(WRONG_KEY));
    }
}

#[test]
fn each_side_must_name_this_world() {
    let fixture = Fixture::grid(1, 1, 1);
    let charter = Charter { name: "another".into(), ..fixture.world.to_charter() };
    let traveller = Tls::new(World::new(charter).unwrap().into(), &fixture.agency_keys[2]).unwrap();
    let (mut agency, mut server) = honest(&fixture);
    assert_eq!(shake(&traveller, &server), Err(Refused::ByListener(Error::NoApplicationProtocol)));

    let nameless = || Ok([Err(Error::NoApplicationProtocol), Err(Error::NoApplicationProtocol)]);
    agency.dialling.alpn_protocols.clear();
    assert_eq!(shake(&agency, &server), nameless());
    Arc::make_mut(&mut server.accepting).alpn_protocols.clear();
    assert_eq!(shake(&honest(&fixture).0, &server), nameless());
}

/// Why the listener and the dialler each end a connection on which the dialler names `protocol`,
/// when the dialler's own format is `theirs`.
fn endings(fixture: &Fixture, protocol: String, theirs: Format) -> [String; 2] {
    use std::{io::Read, net};

    use crate::{
        connection::{self, Phase},
        rate_limit::Payer,
    };

    let (mut agency, server) = honest(fixture);
    agency.dialling.alpn_protocols = vec![protocol.into()];
    let listener = net::TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    let mut near = net::TcpStream::connect(address).unwrap();
    let open = |socket, session| {
        let (socket, phase) =
            (mio::net::TcpStream::from_std(socket), Phase::Stranger { caller: None });
        connection::Connection::new(
            socket,
            address,
            session,
            phase,
            baton_protocol::Class::Votes,
            Payer::Unlimited,
        )
    };
    let mut dialling = open(near.try_clone().unwrap(), agency.dial(DIALLED).unwrap());
    let mut listening = open(listener.accept().unwrap().0, server.accept().unwrap());

    let (mut hello, mut answer) = (Vec::new(), Vec::new());
    dialling.session.write_tls(&mut hello).unwrap();
    let refused = listening.decrypt(&mut &hello[..], FORMAT).unwrap_err();
    drop(listening);
    near.read_to_end(&mut answer).unwrap();
    [refused, dialling.decrypt(&mut &answer[..], theirs).unwrap_err()].map(|it| it.to_string())
}

#[test]
fn a_link_of_another_format_is_refused_and_both_ends_name_both_formats() {
    let fixture = Fixture::grid(1, 1, 1);
    let said = |theirs, ours| {
        format!("it uses format {theirs}, and this version of Baton uses format {ours}")
    };
    for other in [Format(1), Format(300)] {
        let protocol = format!("baton/{other}/{}", fixture.world.id());
        assert_eq!(endings(&fixture, protocol, other), [said(other, FORMAT), said(FORMAT, other)]);
    }
    for ending in endings(&fixture, format!("baton/{FORMAT}/elsewhere"), FORMAT) {
        assert!(ending.starts_with("it belongs to another world"), "{ending}");
    }
}
