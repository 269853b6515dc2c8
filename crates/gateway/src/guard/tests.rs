//! Every route and method against every token and none. The world's servers are all down, so a
//! request that passes the guard gets its handler's answer or its handler's error.

use std::time::Duration;

use axum::{
    body::{Body, to_bytes},
    http::{Method, StatusCode},
    routing::get,
};
use baton_client::Client;
use baton_protocol::testing::Fixture;
use prost::Message;
use tokio_util::sync::CancellationToken;
use tower::ServiceExt;

use super::*;
use crate::{Gateway, Role::*, api, server::built_in_routes};

/// Written out apart from the routers, so that a new route fails these tests until it is listed.
const PUBLIC: [&str; 3] = ["/", "/{*file}", "/healthz"];
const PROTECTED: [(&str, Role); 47] = [
    ("/metrics", View),
    ("/metrics/all", View),
    ("/v1/world", View),
    ("/v1/time", View),
    ("/v1/status", View),
    ("/v1/snapshot", View),
    ("/v1/watch", View),
    ("/v1/entities/{id}", View),
    ("/v1/entities.geojson", View),
    ("/v1/entity", View),
    ("/v1/regions.geojson", View),
    ("/v1/backdrop.geojson", View),
    ("/v1/cot", View),
    ("/v1/shapes.geojson", View),
    ("/v1/shapes", Command),
    ("/v1/counts", View),
    ("/v1/view", View),
    ("/v1/view/changes", View),
    ("/v1/status/changes", View),
    ("/v1/density", View),
    ("/v1/{*other}", View),
    ("/v1/command", Command),
    ("/v1/commands", Command),
    ("/v1/reports", Command),
    ("/v1/removals", Command),
    ("/baton.v1.Gateway/Report", Command),
    ("/baton.v1.Gateway/Remove", Command),
    ("/v1/commands/{ticket}", View),
    ("/baton.v1.Gateway/LookUp", View),
    ("/v1/clock", Control),
    ("/baton.v1.Gateway/ChangeClock", Control),
    ("/baton.v1.Gateway/GetWorld", View),
    ("/baton.v1.Gateway/GetTime", View),
    ("/baton.v1.Gateway/GetStatus", View),
    ("/baton.v1.Gateway/Snapshot", View),
    ("/baton.v1.Gateway/SnapshotColumns", View),
    ("/baton.v1.Gateway/Watch", View),
    ("/baton.v1.Gateway/Find", View),
    ("/baton.v1.Gateway/GetShapes", View),
    ("/baton.v1.Gateway/Count", View),
    ("/baton.v1.Gateway/Draw", Command),
    ("/baton.v1.Gateway/Erase", Command),
    ("/baton.v1.Gateway/Send", Command),
    ("/baton.v1.Gateway/SendMany", Command),
    ("/baton.v1.Gateway/{other}", View),
    ("/grpc.reflection.v1.ServerReflection/{method}", View),
    ("/grpc.reflection.v1alpha.ServerReflection/{method}", View),
];
const METHODS: [&str; 8] = ["GET", "HEAD", "POST", "PUT", "PATCH", "DELETE", "OPTIONS", "TRACE"];
const JSON: &str = "application/json";
const GRPC: &str = "application/grpc";

fn token(role: Role) -> String {
    format!("the-secret-{}-token", role.name())
}

fn bearer(role: Role) -> String {
    format!("Bearer {}", token(role))
}

fn routes() -> Routes {
    let world = Fixture::with(
        2,
        1,
        1,
        |_, _| Vec::new(),
        |charter| {
            let ports = charter.servers.iter_mut().zip(1..);
            ports.for_each(|(server, port)| server.address = format!("127.0.0.1:{port}"));
        },
    );
    let client = Client::connect(world.world.clone(), &world.agency_keys[0]).unwrap();
    built_in_routes(&Gateway::new(client, Duration::from_millis(1)), None, None)
}

fn new_run() -> Run {
    Run::begin(([127, 0, 0, 1], 8400).into(), CancellationToken::new())
}

fn app(routes: Routes) -> Router {
    guarded(routes, (Tokens::new(Role::ALL.map(token)).unwrap(), Arc::default()), new_run())
}

/// Every request names a loopback host, as one through a proxy does.
async fn ask(app: &Router, line: &str, headers: &[(&str, &str)], body: Vec<u8>) -> Response {
    ask_over(Channel::Private, app, line, headers, body).await
}

async fn ask_over(
    channel: Channel,
    app: &Router,
    line: &str,
    headers: &[(&str, &str)],
    body: Vec<u8>,
) -> Response {
    let (method, path) = line.split_once(' ').unwrap();
    let request =
        Request::builder().method(method.parse::<Method>().unwrap()).uri(path).extension(channel);
    let headers = headers.iter().chain(&[("host", "localhost:8400")]);
    let request = headers.fold(request, |request, (name, value)| request.header(*name, *value));
    app.clone().oneshot(request.body(Body::from(body)).unwrap()).await.unwrap()
}

/// Why it was refused, whether it says so in HTTP's way or in gRPC's.
fn refusal(response: &Response) -> Option<Code> {
    let grpc = response.headers().get("grpc-status").map(|it| it.to_str().unwrap());
    match (response.status(), grpc) {
        (StatusCode::UNAUTHORIZED, _) | (_, Some("16")) => Some(Code::Unauthenticated),
        (StatusCode::FORBIDDEN, _) | (_, Some("7")) => Some(Code::Forbidden),
        _ => None,
    }
}

/// Values of `Authorization`, each with the role that it should give.
fn credentials() -> Vec<(Option<String>, Option<Role>)> {
    let basic = |pair: String| format!("Basic {}", BASE64_STANDARD.encode(pair));
    let wrong = [
        "Bearer ".to_owned(),
        bearer(Control) + "x",
        bearer(Control).trim_end_matches('n').to_owned(),
        token(Control),
        basic(format!("{}:", token(Control))),
        basic(format!("qgis:{}", token(Control))).replace("Basic", "Digest"),
    ];
    let right = Role::ALL.into_iter().flat_map(|role| {
        [bearer(role), basic(format!("qgis:{}", token(role)))].map(|it| (Some(it), Some(role)))
    });
    right.chain(wrong.map(|it| (Some(it), None))).chain([(None, None)]).collect()
}

#[tokio::test]
async fn every_route_and_method_admits_exactly_the_tokens_that_it_should() {
    let routes = routes();
    let public = PUBLIC.map(|path| (path.to_owned(), Access::Public));
    let protected = PROTECTED.map(|(path, role)| (path.to_owned(), Access::Needs(role)));
    let listed = BTreeMap::from_iter(public.into_iter().chain(protected));
    assert_eq!(routes.access, listed);
    let app = app(routes);
    for (route, access) in listed {
        let path = route.split_once('{').map_or(route.clone(), |(start, _)| format!("{start}7"));
        for (authorization, role) in credentials() {
            let expected = match (access, role) {
                (Access::Public, _) => None,
                (Access::Needs(_), None) => Some(Code::Unauthenticated),
                (Access::Needs(needed), Some(role)) => (role < needed).then_some(Code::Forbidden),
            };
            for (method, format) in METHODS.into_iter().flat_map(|it| [(it, JSON), (it, GRPC)]) {
                let mut headers = vec![("content-type", format)];
                headers.extend(authorization.as_deref().map(|it| ("authorization", it)));
                let response = ask(&app, &format!("{method} {path}"), &headers, Vec::new()).await;
                assert_eq!(refusal(&response), expected, "{method} {path} {headers:?}");
            }
        }
    }
}

#[tokio::test]
async fn without_tls_no_route_admits_a_lasting_token_or_has_a_browser_ask_for_one() {
    let app = app(routes());
    for (route, _) in PROTECTED {
        let line = format!("POST {}", route.replace(['{', '*', '}'], ""));
        for authorization in credentials().into_iter().filter_map(|(it, _)| it) {
            let headers = [("authorization", authorization.as_str())];
            let response = ask_over(Channel::Plain, &app, &line, &headers, Vec::new()).await;
            assert_eq!(refusal(&response), Some(Code::Unauthenticated), "{line} {headers:?}");
            assert_eq!(response.headers()[header::WWW_AUTHENTICATE], "Bearer realm=\"baton\"");
        }
    }
}

#[tokio::test]
async fn a_pass_allows_what_its_token_does_and_only_in_its_own_run() {
    let (tokens, run) = (Tokens::new(Role::ALL.map(token)).unwrap(), new_run());
    let passes = run.passes(&tokens);
    let (this_run, next_run) = (guarded(routes(), (tokens, Arc::default()), run), app(routes()));
    for (role, expected) in [(View, Some(Code::Forbidden)), (Command, None), (Control, None)] {
        let pass = format!("Bearer {}", passes.get(role));
        for (app, expected) in [(&this_run, expected), (&next_run, Some(Code::Unauthenticated))] {
            let headers = [("authorization", pass.as_str())];
            let response =
                ask_over(Channel::Plain, app, "POST /v1/command", &headers, vec![]).await;
            assert_eq!(refusal(&response), expected);
        }
    }
}

#[tokio::test]
async fn a_gateway_that_is_stopping_answers_no_challenge() {
    let (tokens, stopping) = (Tokens::new(Role::ALL.map(token)).unwrap(), CancellationToken::new());
    let run = Run::begin(([127, 0, 0, 1], 8400).into(), stopping.clone());
    let pass = format!("Bearer {}", run.passes(&tokens).get(View));
    let headers = [("authorization", pass.as_str()), (CHALLENGE_HEADER, "7")];
    let app = guarded(routes(), (tokens, Arc::default()), run);
    let answer = async || ask(&app, "GET /v1/world", &headers, Vec::new()).await;
    assert!(answer().await.headers().contains_key(PROOF_HEADER));
    stopping.cancel();
    assert!(!answer().await.headers().contains_key(PROOF_HEADER));
}

#[test]
fn every_call_in_the_proto_files_has_a_role() {
    let files = prost_types::FileDescriptorSet::decode(api::DESCRIPTORS).unwrap().file;
    let services = files.iter().flat_map(|file| &file.service);
    let paths = Vec::from_iter(services.flat_map(|service| {
        service.method.iter().map(|call| format!("/baton.v1.{}/{}", service.name(), call.name()))
    }));
    assert!(!paths.is_empty());
    assert!(paths.iter().all(|path| PROTECTED.iter().any(|(listed, _)| listed == path)));
}

#[tokio::test]
async fn a_route_that_was_given_no_role_is_refused_to_everyone() {
    let mut routes = routes();
    routes.router = routes.router.route("/forgotten", get(async || "open"));
    let app = app(routes);
    for headers in [&[][..], &[("authorization", bearer(Control).as_str())]] {
        let response = ask(&app, "GET /forgotten", headers, Vec::new()).await;
        assert_eq!(refusal(&response), Some(Code::Forbidden));
    }
}

#[tokio::test]
async fn closing_a_region_needs_the_control_token_by_every_way_in() {
    let app = app(routes());
    let command: api::Command = serde_json::from_str(r#"{"close": {"region": 0}}"#).unwrap();
    let commands = api::Commands { commands: vec![command.encode_to_vec().into()] };
    let framed = |it: Vec<u8>| [&[0][..], &(it.len() as u32).to_be_bytes(), &it].concat();
    for (line, format, body) in [
        ("POST /v1/command", JSON, serde_json::to_vec(&command).unwrap()),
        ("POST /v1/commands", JSON, serde_json::json!({"commands": [command]}).to_string().into()),
        ("POST /baton.v1.Gateway/Send", GRPC, framed(command.encode_to_vec())),
        ("POST /baton.v1.Gateway/SendMany", GRPC, framed(commands.encode_to_vec())),
    ] {
        // A command that was sent has an unknown outcome, since no server answers.
        for (role, words) in [(Command, "needs the control token"), (Control, "may still take")] {
            let headers = [("content-type", format), ("authorization", &bearer(role))];
            let (head, body) = ask(&app, line, &headers, body.clone()).await.into_parts();
            let body = to_bytes(body, usize::MAX).await.unwrap();
            let said = format!("{:?} {}", head.headers, String::from_utf8_lossy(&body));
            assert!(said.replace("%20", " ").contains(words), "{line} as {role:?}: {said}");
        }
    }
}

#[tokio::test]
async fn a_token_is_of_no_use_to_another_sites_page() {
    let (app, authorization) = (app(routes()), bearer(Control));
    let (site, origin) = ("sec-fetch-site", "origin");
    for (headers, is_refused) in [
        (&[(site, "cross-site")][..], true),
        (&[(site, "same-site")], true),
        (&[(origin, "http://localhost:1")], true),
        (&[(origin, "null")], true),
        (&[(origin, "http://localhost:8400")], false),
        (&[(site, "none")], false),
        // The gateway's own map, behind a proxy that rewrites `Host`.
        (&[(site, "same-origin"), (origin, "https://map.example.org")], false),
    ] {
        let headers = [headers, &[("authorization", authorization.as_str())]].concat();
        let response = ask(&app, "GET /v1/world", &headers, Vec::new()).await;
        assert_eq!(refusal(&response), is_refused.then_some(Code::Forbidden), "{headers:?}");
    }
}
