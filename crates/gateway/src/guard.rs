//! Who may use the agency's key.
//!
//! Loopback keeps out other machines, but not the pages that this one's browser has open. A page can
//! send a request straight here, which its `Origin` gives away; or point a name of its own here and
//! so become "the same origin", which its `Host` gives away.

use std::net::IpAddr;

use axum::{
    extract::{Request, State},
    http::{HeaderValue, Method, header, uri::Authority},
    middleware::Next,
    response::{IntoResponse, Response},
};
use base64::{Engine, prelude::BASE64_STANDARD};

use crate::error::{Code, Result};

#[derive(Clone, Copy)]
pub struct Guard {
    /// Hashes compare in constant time.
    token: Option<blake3::Hash>,
}

impl Guard {
    pub fn new(token: Option<&str>) -> Self {
        Self { token: token.map(|token| blake3::hash(token.as_bytes())) }
    }

    fn check(&self, request: &Request) -> Result<()> {
        let text = |name| header_text(request, name);
        let host = request.uri().authority().map(Authority::as_str).or(text("host"));
        let is_foreign = |origin: &str| origin.split_once("://").map(|(_, host)| host) != host;
        let follows_link = request.method() == Method::GET
            && text("sec-fetch-dest") == Some("document")
            && !request.uri().path().starts_with("/v1/");
        let is_cross_site = matches!(text("sec-fetch-site"), Some("cross-site" | "same-site"));
        if text("origin").is_some_and(is_foreign) || (is_cross_site && !follows_link) {
            return Err(Code::Forbidden.because("the gateway serves no other site's pages"));
        }
        let offered = || text("authorization").and_then(token_in).map(|it| blake3::hash(&it));
        match self.token {
            None if !host.is_some_and(is_loopback) => Err(Code::Forbidden
                .because("with no token, the gateway answers only to localhost or 127.0.0.1")),
            Some(token) if request.uri().path() != "/healthz" && offered() != Some(token) => {
                Err(Code::Unauthenticated.because("send the header Authorization: Bearer TOKEN"))
            }
            _ => Ok(()),
        }
    }
}

pub async fn admit(State(guard): State<Guard>, request: Request, next: Next) -> Response {
    let is_grpc =
        header_text(&request, "content-type").is_some_and(|it| it.starts_with("application/grpc"));
    let mut response = match guard.check(&request) {
        Ok(()) => next.run(request).await,
        Err(error) if is_grpc => tonic::Status::from(error).into_http(),
        Err(error) if error.code == Code::Unauthenticated => {
            ([(header::WWW_AUTHENTICATE, "Basic realm=\"baton\"")], error).into_response()
        }
        Err(error) => error.into_response(),
    };
    let headers = response.headers_mut();
    headers.insert(header::X_FRAME_OPTIONS, HeaderValue::from_static("DENY"));
    headers.insert(header::X_CONTENT_TYPE_OPTIONS, HeaderValue::from_static("nosniff"));
    response
}

/// A header that is not text is taken as present and wrong.
fn header_text<'a>(request: &'a Request, name: &str) -> Option<&'a str> {
    request.headers().get(name).map(|value| value.to_str().unwrap_or_default())
}

fn is_loopback(host: &str) -> bool {
    let Ok(authority) = host.parse::<Authority>() else { return false };
    let name = authority.host().trim_matches(['[', ']']);
    name.eq_ignore_ascii_case("localhost") || name.parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
}

/// A bearer token, or a password: browsers and GIS tools know how to ask for one of those.
fn token_in(authorization: &str) -> Option<Vec<u8>> {
    let (scheme, credentials) = authorization.split_once(' ')?;
    if scheme.eq_ignore_ascii_case("bearer") {
        return Some(credentials.into());
    }
    let pair = BASE64_STANDARD.decode(credentials).ok()?;
    let password = pair.splitn(2, |byte| *byte == b':').nth(1)?;
    scheme.eq_ignore_ascii_case("basic").then(|| password.into())
}
