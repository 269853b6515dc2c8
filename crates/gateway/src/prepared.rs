//! Answers that are encoded and compressed off the threads that serve requests, and once for all who share them.

use std::{cell::RefCell, sync::Arc, time::Duration};

use axum::{
    body::Bytes,
    http::{
        HeaderMap,
        header::{ACCEPT_ENCODING, CONTENT_ENCODING, CONTENT_TYPE, VARY},
    },
    response::{IntoResponse, Response},
};
use flate2::{Compress, Compression, Crc, FlushCompress};
use moka::{future::Cache, policy::EvictionPolicy};

use crate::work::{Threads, blocking_among};

/// Level 1 has no codes of its own for each answer, and leaves tiles a third longer. Higher ones gain little.
pub const GZIP_LEVEL: u32 = 2;
/// RFC 1952: deflated, with no name, time or system.
const GZIP_HEADER: [u8; 10] = [0x1f, 0x8b, 8, 0, 0, 0, 0, 0, 0, 255];
const IDLE: Duration = Duration::from_secs(5);
const ALL_BYTES_MAX: u64 = 32 << 20;
/// What an answer takes beside its body.
const ENTRY_BYTES: usize = 1_024;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Encoding {
    Plain,
    Gzip,
}

impl Encoding {
    /// A caller that gives weights gets a plain answer here, which its route's layer may yet compress.
    pub fn wanted(headers: &HeaderMap) -> Self {
        let given = headers.get(ACCEPT_ENCODING).and_then(|it| it.to_str().ok());
        let takes_gzip = given.is_some_and(|all| all.split(',').any(|it| it.trim() == "gzip"));
        if takes_gzip { Self::Gzip } else { Self::Plain }
    }
}

/// An answer, or as much of its beginning as its callers share.
pub enum Prepared {
    Plain(Bytes),
    /// Blocks that end on a byte, so others can follow. Browsers read only the first of two whole members.
    Gzip(Vec<u8>, Crc),
}

impl Prepared {
    pub fn new(plain: Vec<u8>, encoding: Encoding) -> Self {
        match encoding {
            Encoding::Plain => Self::Plain(plain.into()),
            Encoding::Gzip => {
                let (deflated, sum) = deflate(&plain);
                Self::Gzip(deflated, sum)
            }
        }
    }

    /// The answer, with a few bytes of the caller's own at its end.
    pub fn ending_in(&self, own: &str, content_type: &'static str) -> Response {
        let head = [(CONTENT_TYPE, content_type), (VARY, "accept-encoding")];
        match self {
            Self::Plain(shared) if own.is_empty() => (head, shared.clone()).into_response(),
            Self::Plain(shared) => (head, [shared, own.as_bytes()].concat()).into_response(),
            Self::Gzip(shared, shared_sum) => {
                /// A last block, with fixed codes, that is empty.
                const END: [u8; 2] = [3, 0];
                let ((own, own_sum), mut sum) = (deflate(own.as_bytes()), Crc::new());
                [shared_sum, &own_sum].into_iter().for_each(|it| sum.combine(it));
                let trailer = [sum.sum(), sum.amount()].map(u32::to_le_bytes);
                let body = [&GZIP_HEADER[..], shared, &own, &END, trailer.as_flattened()].concat();
                (head, [(CONTENT_ENCODING, "gzip")], body).into_response()
            }
        }
    }

    fn bytes(&self) -> usize {
        match self {
            Self::Plain(bytes) => bytes.len(),
            Self::Gzip(bytes, _) => bytes.len(),
        }
    }
}

thread_local! {
    /// Its tables are so long that the allocator would get new pages from the system for each answer.
    static DEFLATER: RefCell<Compress> = Compress::new(Compression::new(GZIP_LEVEL), false).into();
}

/// It leaves the stream open.
fn deflate(plain: &[u8]) -> (Vec<u8>, Crc) {
    let mut sum = Crc::new();
    if plain.is_empty() {
        return (Vec::new(), sum);
    }
    sum.update(plain);
    // More than data that does not compress can come to.
    let mut deflated = Vec::with_capacity(plain.len() + plain.len() / 8 + 64);
    DEFLATER.with_borrow_mut(|deflater| {
        deflater.reset();
        deflater.compress_vec(plain, &mut deflated, FlushCompress::Sync).expect("it is new");
    });
    assert!(deflated.len() < deflated.capacity(), "it had room to finish");
    deflated.shrink_to_fit();
    (deflated, sum)
}

pub struct PreparedAnswers(Cache<(String, Encoding), Arc<Prepared>>);

impl PreparedAnswers {
    pub fn new() -> Self {
        let weight = |_: &_, it: &Arc<Prepared>| (ENTRY_BYTES + it.bytes()) as u32;
        let cache = Cache::builder().max_capacity(ALL_BYTES_MAX).time_to_idle(IDLE);
        Self(cache.eviction_policy(EvictionPolicy::lru()).weigher(weight).build())
    }

    /// A name must always stand for the same text.
    pub async fn get(
        &self,
        name: String,
        encoding: Encoding,
        make: impl FnOnce() -> String + Send + 'static,
    ) -> Arc<Prepared> {
        static THREADS: Threads = Threads::at_most(4);
        let prepare = move || Arc::new(Prepared::new(make().into(), encoding));
        self.0.get_with((name, encoding), blocking_among(&THREADS, prepare)).await
    }
}

#[cfg(test)]
mod tests {
    use std::{
        io::{Read, read_to_string},
        sync::atomic::{AtomicUsize, Ordering::Relaxed},
    };

    use axum::body::to_bytes;
    use flate2::read::GzDecoder;
    use futures_util::future::join_all;

    use super::*;

    #[tokio::test]
    async fn a_shared_beginning_is_made_once_and_each_caller_gets_one_whole_member_of_gzip() {
        static MADE: AtomicUsize = AtomicUsize::new(0);
        let numbers = |count: u64| String::from_iter((0..count).map(|n| format!("{},", n * n)));
        let answers = PreparedAnswers::new();
        let ask = async |(shared, own): (u64, u64)| {
            let make = move || {
                MADE.fetch_add(1, Relaxed);
                numbers(shared)
            };
            let prepared = answers.get(shared.to_string(), Encoding::Gzip, make).await;
            let body = prepared.ending_in(&numbers(own), "text/plain").into_body();
            let body = to_bytes(body, usize::MAX).await.unwrap();
            let text = read_to_string(GzDecoder::new(&body[..])).unwrap();
            assert!(text == numbers(shared) + &numbers(own));
        };
        join_all([(0, 0), (0, 3), (50_000, 0), (50_000, 1), (50_000, 20_000)].map(ask)).await;
        assert_eq!(MADE.load(Relaxed), 2);
    }

    #[tokio::test]
    async fn noise_comes_out_whole_though_it_grows() {
        for bytes in [1, 7, 300, 70_000, 3_000_000] {
            let noise = Vec::from_iter((0..bytes).map(|_| rand::random::<u8>()));
            let body = Prepared::new(noise.clone(), Encoding::Gzip).ending_in("", "").into_body();
            let (body, mut plain) = (to_bytes(body, usize::MAX).await.unwrap(), Vec::new());
            GzDecoder::new(&body[..]).read_to_end(&mut plain).unwrap();
            assert!(plain == noise, "{bytes} bytes");
        }
    }

    #[test]
    fn only_a_caller_that_takes_gzip_gets_it() {
        let gets = |given: &str| {
            let headers = HeaderMap::from_iter([(ACCEPT_ENCODING, given.parse().unwrap())]);
            Encoding::wanted(&headers) == Encoding::Gzip
        };
        assert_eq!(["br, gzip", "gzip;q=0", "identity"].map(gets), [true, false, false]);
    }
}
