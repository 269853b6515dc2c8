//! The live map's own files: those that were built into the program, or a folder that is named.

use std::path::PathBuf;

use axum::{
    http::{
        StatusCode, Uri,
        header::{CACHE_CONTROL, CONTENT_TYPE},
    },
    response::{Html, IntoResponse, Response},
    routing::{MethodRouter, get, get_service},
};
use tower_http::services::ServeDir;

/// Each file's name and content, from `build/map.rs`.
static BUILT_IN: &[(&str, &[u8])] = include!(concat!(env!("OUT_DIR"), "/map.rs"));

/// Whether the program was built with the live map, which takes Node.
pub fn has_map() -> bool {
    !BUILT_IN.is_empty()
}

pub fn serve<S: Clone + Send + Sync + 'static>(folder: Option<PathBuf>) -> MethodRouter<S> {
    match folder {
        Some(folder) => get_service(ServeDir::new(folder).fallback(get(missing))),
        None => get(built_in),
    }
}

async fn built_in(uri: Uri) -> Response {
    // The other files have their hashes in their names.
    let (name, caching) = match uri.path().trim_start_matches('/') {
        "" | "index.html" => ("index.html", "no-cache"),
        name => (name, "max-age=86400"),
    };
    let Some((_, content)) = BUILT_IN.iter().find(|(it, _)| *it == name) else {
        return missing(uri).await;
    };
    let kind = mime_guess::from_path(name).first_or_octet_stream();
    ([(CONTENT_TYPE, kind.as_ref()), (CACHE_CONTROL, caching)], *content).into_response()
}

async fn missing(uri: Uri) -> Response {
    match uri.path() {
        "/" => Html(include_str!("unbuilt.html")).into_response(),
        _ => StatusCode::NOT_FOUND.into_response(),
    }
}
