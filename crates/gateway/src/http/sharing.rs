//! One answer for all who ask the same, and say with `Cache-Control: max-age` that it may be a moment old.

use std::{sync::Arc, time::Duration};

use axum::{
    body::{Body, Bytes, to_bytes},
    extract::{Request, State},
    http::{
        HeaderMap, HeaderValue, Method, StatusCode, Uri,
        header::{ACCEPT_ENCODING, CACHE_CONTROL},
    },
    middleware::Next,
    response::{IntoResponse, Response},
};
use moka::{future::Cache, policy::EvictionPolicy};

/// It is well under the second after which a map asks again, so no page gets the same answer twice.
const KEPT: Duration = Duration::from_millis(500);
/// A longer answer is made for each who asks.
const ANSWER_BYTES_MAX: usize = 256 << 10;
const ALL_BYTES_MAX: u64 = 32 << 20;
/// What an answer takes beside its body and its query.
const ENTRY_BYTES: usize = 1_024;

type Question = (Uri, Option<HeaderValue>);
type Answer = Option<Arc<(StatusCode, HeaderMap, Bytes)>>;

#[derive(Clone)]
pub struct SharedAnswers(Cache<Question, Answer>);

impl SharedAnswers {
    pub fn new() -> Self {
        let weight = |(uri, encoding): &Question, answer: &Answer| {
            let asked =
                uri.query().map_or(0, str::len) + encoding.as_ref().map_or(0, |it| it.len());
            (ENTRY_BYTES + asked + answer.as_ref().map_or(0, |it| it.2.len())) as u32
        };
        let cache = Cache::builder().max_capacity(ALL_BYTES_MAX).time_to_live(KEPT);
        Self(cache.eviction_policy(EvictionPolicy::lru()).weigher(weight).build())
    }
}

fn takes_shared(request: &Request) -> bool {
    let given = request.headers().get(CACHE_CONTROL).and_then(|it| it.to_str().ok());
    let seconds = given.and_then(|it| it.strip_prefix("max-age=")?.parse::<u32>().ok());
    request.method() == Method::GET && seconds.is_some_and(|seconds| seconds > 0)
}

/// Only for routes whose answers are the same for every role.
pub async fn share(State(answers): State<SharedAnswers>, request: Request, next: Next) -> Response {
    if !takes_shared(&request) {
        return next.run(request).await;
    }
    let (head, _) = request.into_parts();
    let question = (head.uri.clone(), head.headers.get(ACCEPT_ENCODING).cloned());
    let ask = || next.clone().run(Request::from_parts(head.clone(), Body::empty()));
    let answer = answers.0.get_with(question, async {
        let (head, body) = ask().await.into_parts();
        Some((head.status, head.headers, to_bytes(body, ANSWER_BYTES_MAX).await.ok()?).into())
    });
    match answer.await {
        Some(answer) => Arc::unwrap_or_clone(answer).into_response(),
        None => ask().await,
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use axum::{Router, middleware::from_fn_with_state, routing::get};
    use futures_util::future::join_all;
    use tower::ServiceExt;

    use super::*;

    #[tokio::test]
    async fn only_those_who_allow_it_share_an_answer_and_only_a_short_one_to_the_same_question() {
        static MADE: AtomicUsize = AtomicUsize::new(0);
        let handler = async |uri: Uri| {
            MADE.fetch_add(1, Relaxed);
            tokio::task::yield_now().await;
            "x".repeat(uri.query().unwrap().parse().unwrap())
        };
        let sharing = from_fn_with_state(SharedAnswers::new(), share);
        let app = Router::new().route("/", get(handler).layer(sharing));
        let ask = async |(bytes, caching): (usize, &str)| {
            let request = Request::get(format!("/?{bytes}")).header(CACHE_CONTROL, caching);
            let answer = app.clone().oneshot(request.body(Body::empty()).unwrap()).await.unwrap();
            assert_eq!(to_bytes(answer.into_body(), usize::MAX).await.unwrap().len(), bytes);
        };
        let made_for = async |questions: &[(usize, &str)]| {
            join_all(questions.iter().copied().map(ask)).await;
            MADE.swap(0, Relaxed)
        };
        assert_eq!(made_for(&[(5, "max-age=1"), (5, "max-age=1"), (6, "max-age=1")]).await, 2);
        assert_eq!(made_for(&[(5, "max-age=0"), (5, "no-cache")]).await, 2);
        assert_eq!(made_for(&[(ANSWER_BYTES_MAX + 1, "max-age=1"); 2]).await, 3);
    }
}
