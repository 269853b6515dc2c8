use super::*;
use crate::testing::{chunk_of, noise};

const REGION: RegionId = RegionId(3);
const TIMEOUT: Duration = Duration::from_millis(500);
const FAST: Duration = Duration::from_millis(10);
const CHUNKS: u32 = 24;

/// How long a source takes over its nth request, if it answers at all.
type Speed = fn(usize) -> Option<Duration>;
const HONEST: Speed = |_| Some(FAST);
const SILENT: Speed = |_| None;

/// A download, and sources that are numbered from 0.
struct Run {
    bytes: Vec<u8>,
    download: Download,
    now: Moment,
    requests: Vec<(ServerId, ChunkRequest)>,
}

impl Run {
    fn new(chunks: u32, sources: u16) -> Self {
        let bytes = noise(chunks as usize * CHUNK_BYTES_MAX - 5);
        let id = CheckpointId::of(Height(7), Tick(9), &bytes);
        let download = Download::new(REGION, id, (0..sources).map(ServerId));
        Self { bytes, download, now: Moment(0), requests: Vec::new() }
    }

    fn ask(&mut self) -> Option<(ServerId, ChunkRequest)> {
        let request = self.download.next_request(self.now, TIMEOUT, |_| true)?;
        self.requests.push(request);
        Some(request)
    }

    fn chunk(&self, index: u64) -> Chunk {
        let offset = index * CHUNK_BYTES_MAX as u64;
        chunk_of(&self.bytes, ChunkRequest { region: REGION, height: Height(7), offset }).unwrap()
    }

    fn give(&mut self, from: u16, chunk: &Chunk) -> Result<Option<Vec<u8>>, FalseChunk> {
        self.download.on_chunk(self.now, ServerId(from), chunk)
    }

    fn asked_of(&self, source: u16) -> usize {
        self.requests.iter().filter(|(server, _)| server.0 == source).count()
    }

    /// Wakes the download only for answers and at its alarm. Returns how long it took, or `None`
    /// if it is not done after ten minutes.
    fn finish(&mut self, speeds: &[Speed]) -> Option<Duration> {
        let mut answers = BTreeMap::new();
        while self.now < Moment(0) + Duration::from_secs(600) {
            while let Some((source, request)) = self.ask() {
                let took = speeds[source.index()](self.asked_of(source.0) - 1);
                answers.extend(took.map(|took| ((self.now + took, source), request)));
            }
            let alarm = self.download.alarm(self.now, TIMEOUT);
            assert!(alarm > self.now);
            self.now = answers.keys().next().map_or(alarm, |(at, _)| alarm.min(*at));
            if let Some(answer) = answers.first_entry().filter(|it| it.key().0 == self.now) {
                let ((_, source), request) = answer.remove_entry();
                let chunk = chunk_of(&self.bytes, request).unwrap();
                if let Some(bytes) = self.give(source.0, &chunk).unwrap() {
                    assert!(bytes == self.bytes);
                    return Some(self.now - Moment(0));
                }
            }
        }
        None
    }
}

#[test]
fn honest_sources_send_each_chunk_once_and_two_at_a_time() {
    for chunks in [1, CHUNKS] {
        let mut run = Run::new(chunks, 3);
        assert_eq!(run.finish(&[HONEST; 3]), Some(FAST * chunks.div_ceil(2)));
        assert_eq!(run.requests.len(), chunks as usize);
    }
}

#[test]
fn each_slow_source_costs_one_timeout_at_most_however_it_drips() {
    let drips: [Speed; 5] = [
        SILENT,
        |_| Some(TIMEOUT - FAST),
        |_| Some(TIMEOUT + FAST),
        // It first earns our trust, or tries to earn it back again and again.
        |nth| Some(if nth < 3 { FAST / 2 } else { TIMEOUT - FAST }),
        |nth| Some(if nth % 2 == 0 { FAST / 2 } else { TIMEOUT - FAST }),
    ];
    for (f, chunks) in [(1, 1), (1, CHUNKS), (2, CHUNKS), (3, 1), (3, CHUNKS)] {
        for (which, drip) in drips.into_iter().enumerate() {
            let speeds = [vec![drip; f], vec![HONEST; 2 * f]].concat();
            let took = Run::new(chunks, 3 * f as u16).finish(&speeds).unwrap();
            assert!(took <= FAST * chunks + TIMEOUT * f as u32, "drip {which}, f = {f}: {took:?}");
        }
    }
}

#[test]
fn a_link_that_is_slow_for_every_source_still_finishes_with_little_waste() {
    let mut run = Run::new(CHUNKS, 3);
    let slow: Speed = |_| Some(5 * TIMEOUT);
    assert!(run.finish(&[slow; 3]).is_some());
    assert!(run.requests.len() <= CHUNKS as usize + 9, "{}", run.requests.len());
}

#[test]
fn a_lost_request_is_sent_again_even_to_the_only_source() {
    let mut run = Run::new(2, 1);
    let took = run.finish(&[|nth| (nth > 0).then_some(FAST)]);
    assert_eq!(took, Some(3 * TIMEOUT + 2 * FAST));
}

#[test]
fn sources_that_never_answer_are_asked_ever_more_rarely_but_not_given_up() {
    let mut run = Run::new(CHUNKS, 3);
    assert_eq!(run.finish(&[SILENT; 3]), None);
    assert!((0..3).all(|source| (10..15).contains(&run.asked_of(source))));
}

#[test]
fn one_false_chunk_is_refused_on_arrival_and_costs_nothing_that_came_before() {
    let mut run = Run::new(CHUNKS, 3);
    for index in 0..5 {
        assert_eq!(run.give(0, &run.chunk(index)), Ok(None));
    }
    let mut forged = run.chunk(5);
    forged.bytes = [b"?", &forged.bytes[1..]].concat().into();
    assert_eq!(run.give(0, &forged), Err(FalseChunk));
    assert!(run.finish(&[HONEST; 3]).is_some());
    assert_eq!((run.asked_of(0), run.requests.len()), (0, CHUNKS as usize - 5));
}

#[test]
fn a_forger_is_not_asked_again_soon_even_if_nobody_else_answers() {
    let mut run = Run::new(1, 1);
    let forged = Chunk { path: vec![Hash::ZERO], ..run.chunk(0) };
    assert_eq!(run.give(0, &forged), Err(FalseChunk));
    assert_eq!(run.finish(&[HONEST]), Some(32 * TIMEOUT + FAST));
}

#[test]
fn a_chunk_of_another_download_or_from_a_stranger_is_neither_taken_nor_blamed() {
    let mut run = Run::new(1, 3);
    let sound = run.chunk(0);
    let region = ChunkRequest { region: RegionId(4), ..sound.request };
    let height = ChunkRequest { height: Height(6), ..sound.request };
    for (from, request) in [(0, region), (0, height), (3, sound.request)] {
        assert_eq!(run.give(from, &Chunk { request, ..sound.clone() }), Ok(None));
    }
    assert!(run.give(0, &sound).unwrap().is_some());
}

#[test]
fn memory_holds_each_verified_chunk_once_and_nothing_else() {
    let mut run = Run::new(4, 3);
    let held = |run: &Run| run.download.chunks.values().map(Bytes::len).sum::<usize>();
    let sound = run.chunk(1);
    for index in 0..100 {
        let request =
            ChunkRequest { offset: (index + 2) * CHUNK_BYTES_MAX as u64, ..sound.request };
        assert_eq!(run.give(0, &Chunk { request, ..sound.clone() }), Err(FalseChunk));
        assert_eq!(run.give(0, &sound), Ok(None));
    }
    assert_eq!(held(&run), CHUNK_BYTES_MAX);

    // More than f liars can certify any size.
    let id = CheckpointId { size: u64::MAX, ..run.download.id() };
    run.download = Download::new(REGION, id, [ServerId(0)]);
    assert!(run.ask().is_some());
    assert_eq!((run.give(0, &sound), held(&run)), (Err(FalseChunk), 0));
}

#[test]
fn sending_another_chunk_is_no_answer() {
    let mut run = Run::new(4, 1);
    assert_eq!(run.ask().unwrap().1.offset, 0);
    assert_eq!(run.give(0, &run.chunk(3)), Ok(None));
    assert_eq!(run.ask(), None);
}

#[test]
fn a_source_that_refuses_or_is_cut_off_is_replaced_at_once() {
    let mut run = Run::new(1, 3);
    // This one was not asked, so it answers some other question.
    run.download.on_refusal(run.now, ServerId(1));
    assert_eq!(run.ask().unwrap().0, ServerId(0));
    run.download.on_refusal(run.now, ServerId(0));
    assert_eq!(run.ask().unwrap().0, ServerId(1));
    assert!(!run.download.is_starved(1));
    let next = run.download.next_request(run.now, TIMEOUT, |source| source != ServerId(1));
    assert_eq!(next.unwrap().0, ServerId(2));
    assert!(run.download.is_starved(1));
}

#[test]
fn a_download_that_only_f_sources_feed_is_starved_and_goes_on() {
    let mut run = Run::new(CHUNKS, 3);
    assert!(run.finish(&[|_| Some(TIMEOUT - FAST), SILENT, SILENT]).is_some());
    assert!(run.download.is_starved(1));
    let mut run = Run::new(CHUNKS, 3);
    let late: Speed = |nth| (nth > 0).then_some(TIMEOUT - FAST);
    assert!(run.finish(&[late, late, SILENT]).is_some());
    assert!(!run.download.is_starved(1));
}

#[test]
fn a_download_is_lost_by_refusals_and_not_by_lateness_or_an_outage() {
    let mut run = Run::new(CHUNKS, 3);
    assert!(run.finish(&[SILENT; 3]).is_none());
    assert!(run.download.is_starved(1) && !run.download.is_lost(1));
    run.download.on_refusal(run.now, ServerId(0));
    assert!(!run.download.is_lost(1), "that may be the liar");
    run.download.on_refusal(run.now, ServerId(1));
    assert!(run.download.is_lost(1));
    run.give(1, &run.chunk(0)).unwrap();
    assert!(!run.download.is_lost(1));
    run.download.next_request(run.now, TIMEOUT, |source| source != ServerId(1));
    assert!(run.download.is_lost(1), "only the liar may be left");
    run.give(0, &run.chunk(1)).unwrap();
    run.download.next_request(run.now, TIMEOUT, |_| false);
    assert!(!run.download.is_lost(1));
}

/// Downloads over one link that takes `chunk_ms` for a chunk, and that the sources share. The network
/// holds a chunk's worth from each, and a source ignores a request whose answer has yet to get that far.
/// The first source is silent. Returns the milliseconds that it takes.
fn ms_over_a_slow_link(sources: u16, chunk_ms: u32, repeats: bool) -> u64 {
    let mut run = Run::new(CHUNKS, sources);
    let mut sending = BTreeMap::<ServerId, Vec<(ChunkRequest, f64)>>::new();
    for ms in (0..2_000_000).step_by(10) {
        run.now = Moment(1_000 * ms);
        let mut requests = Vec::from_iter(std::iter::from_fn(|| run.ask()));
        if repeats {
            requests.extend(run.download.repeats(run.now, TIMEOUT));
        }
        for (source, request) in requests.into_iter().filter(|(source, _)| source.0 > 0) {
            let (answers, mut end) = (sending.entry(source).or_default(), 0.0);
            let is_on_its_way = answers.iter().any(|(answered, left)| {
                end += left;
                *answered == request && end > 1.0
            });
            answers.extend((!is_on_its_way).then_some((request, 1.0)));
        }
        sending.retain(|_, answers| !answers.is_empty());
        let share = 10.0 / f64::from(chunk_ms) / sending.len() as f64;
        for (source, answers) in &mut sending {
            answers[0].1 -= share;
            if answers[0].1 <= 0.0 {
                let chunk = chunk_of(&run.bytes, answers.remove(0).0).unwrap();
                if run.give(source.0, &chunk).unwrap().is_some() {
                    return ms;
                }
            }
        }
    }
    panic!("it never ends");
}

#[test]
fn repeats_do_not_fill_a_slow_link_with_copies() {
    for (sources, chunk_ms) in [(3, 1_500), (3, 3_000), (3, 8_000), (6, 1_500)] {
        let [without, with] = [false, true].map(|it| ms_over_a_slow_link(sources, chunk_ms, it));
        assert!(with < without * 5 / 4, "{sources}, {chunk_ms} ms: {with} ms, and not {without}");
    }
}
