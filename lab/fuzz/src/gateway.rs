//! Requests into a real gateway, over its socket. Its world's servers are all down, so this reaches
//! all that reads a request, and little that answers one.

use std::{
    io::{Read, Write},
    net::{SocketAddr, TcpStream},
    sync::{Arc, LazyLock},
    time::Duration,
};

use baton_client::Client;
use baton_gateway::{Gateway, Server, Settings, Tls, Tokens};
use baton_protocol::testing::Fixture;

use crate::Seeds;

static SERVER: LazyLock<Server> = LazyLock::new(start);
const TOKENS: [&str; 3] =
    ["a-token-of-ample-length", "a-token-for-commands", "a-token-for-control"];

fn start() -> Server {
    let nowhere = Fixture::with(
        2,
        2,
        1,
        |_, _| Vec::new(),
        |charter| {
            for (server, port) in charter.servers.iter_mut().zip(1..) {
                server.address = format!("127.0.0.1:{port}");
            }
        },
    );
    let client = Client::connect(Arc::clone(&nowhere.world), &nowhere.agency_keys[0]).unwrap();
    let gateway = Gateway::new(client, Duration::from_millis(1));
    let tokens = Tokens::new(TOKENS.map(String::from)).unwrap();
    let (folder, listen) = (tempfile::tempdir().unwrap(), SocketAddr::from(([127, 0, 0, 1], 0)));
    let tls = Tls::self_signed(folder.path(), listen.ip()).unwrap();
    let settings = Settings { allows_plain_tokens: true, ..Settings::new(listen, tokens, tls) };
    Server::start(gateway, settings).unwrap()
}

/// The first line is the request's method and path, then any headers, each after a tab. The rest is
/// its body: JSON, or one gRPC message. It bears the control token unless it has one of its own.
pub fn run(data: &[u8]) {
    let Some(end) = data.iter().position(|byte| *byte == b'\n') else { return };
    let (line, body) = (&data[..end], &data[end + 1..]);
    let (format, body) = if line.starts_with(b"POST /baton") {
        ("grpc", [&[0][..], &(body.len() as u32).to_be_bytes(), body].concat())
    } else {
        ("json", body.to_vec())
    };
    let length = body.len();
    let usual = format!(
        "host: localhost\r\ncontent-type: application/{format}\r\ncontent-length: {length}\r\n\r\n"
    );
    let mut head = Vec::from_iter(line.split(|byte| *byte == b'\t').map(Vec::from));
    head[0].extend(b" HTTP/1.1");
    if !head.iter().any(|header| header.starts_with(b"authorization")) {
        head.push(format!("authorization: Bearer {}", TOKENS[2]).into());
    }
    head.push(usual.into());
    let mut socket = TcpStream::connect(SERVER.address()).expect("the gateway is still there");
    socket.set_read_timeout(Some(Duration::from_millis(50))).unwrap();
    socket.write_all(&[head.join(&b"\r\n"[..]), body].concat()).ok();
    // Closing with the rest unread resets the connection, so no port is left waiting.
    socket.read_exact(&mut [0]).ok();
}

pub fn seeds() -> Seeds {
    let gets = [
        "snapshot?bbox=0,0,0.001,0.001&tick=5",
        "watch?region=0,1&kind=fire&resume=1&every_ticks=2",
        "entities/7?handoffs=5&proofs=true",
        "entities.geojson?bbox_m=0,0,150,150&limit=9",
        "cot?agency=agency-1&follow=true",
        "view?limit=5",
        "density?columns=4&rows=4",
        "counts?by=shape,tag&shape_class=zone&within_m=9&allow_stale=true",
        "shapes.geojson?shape=a&shape_agency=agency-1&known=3",
        "../index.html",
        "view\tauthorization: Bearer a-token-of-ample-length",
        "view\tauthorization: Basic bWU6YS10b2tlbi1vZi1hbXBsZS1sZW5ndGg=",
        "view\thost: [::1]:80\torigin: http://[::1]:80",
        "view\tsec-fetch-site: cross-site\tsec-fetch-dest: document",
    ];
    let commands = [
        r#"{"spawn":{"kind":"person","at":{"lon":0.0001,"lat":0.0001},"speed_mps":1.4,"plan":{"wander":{"turn_s":9}},"attributes":"41"}}"#,
        r#"{"drive":{"id":7,"speed_mps":15,"plan":{"route":{"waypoints":[{"x_m":9,"y_m":5}]}}}}"#,
        r#"{"drive":{"id":7,"speed_mps":15,"plan":{"orbit":{"centre":{"x_m":9,"y_m":5},"radius_m":3}}}}"#,
        r#"{"steer":{"id":7,"heading_deg":90}}"#,
        r#"{"board":{"id":8,"vehicle":7}}"#,
        r#"{"close":{"region":1,"kinds":["vehicle"]}}"#,
    ];
    let calls = ["Send", "SendMany", "Snapshot", "SnapshotColumns", "Watch", "Find"];
    let texts = gets.map(|path| format!("GET /v1/{path}\n")).into_iter();
    texts
        .chain(commands.map(|command| format!("POST /v1/command\n{command}")))
        .chain([format!("POST /v1/commands\n{{\"commands\":[{}]}}", commands.join(","))])
        .chain(calls.map(|call| format!("POST /baton.v1.Gateway/{call}\n\x0a\x02\x08\x01")))
        .map(String::into_bytes)
        .collect()
}
