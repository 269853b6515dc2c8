//! Standard output and standard error.
//!
//! A pipe that nobody reads blocks its writer for good. A command may wait, but a service must not. So a
//! service's lines go through a bounded queue to a thread, and are dropped while that is full.

use std::{
    backtrace::{Backtrace, BacktraceStatus},
    collections::VecDeque,
    io::{self, Write},
    mem, panic,
    sync::{Arc, Condvar, Mutex, MutexGuard, OnceLock, PoisonError},
    thread,
    time::Duration,
};

const QUEUED_BYTES_MAX: usize = 1 << 20;
/// For a reader to take a line that tells of a start or an end.
const PATIENCE: Duration = Duration::from_secs(1);

static QUEUES: OnceLock<[Arc<Queue>; 2]> = OnceLock::new();

/// In a service, each write is queued or dropped whole.
#[derive(Clone, Copy)]
pub(crate) enum Stream {
    Output,
    Errors,
}

impl Write for Stream {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        match (QUEUES.get(), *self) {
            (Some(queues), stream) => queues[stream as usize].push(line),
            (None, Self::Output) => io::stdout().write_all(line)?,
            (None, Self::Errors) => io::stderr().write_all(line)?,
        }
        Ok(line.len())
    }

    /// Waits until a service's lines are written, but not for long.
    fn flush(&mut self) -> io::Result<()> {
        QUEUES.get().inspect(|queues| queues[*self as usize].drain());
        Ok(())
    }
}

/// From now on, no line waits for its reader.
pub fn never_wait_for_readers() -> io::Result<()> {
    _ = QUEUES.set([Queue::start(io::stdout())?, Queue::start(io::stderr())?]);
    // The usual hook would wait for standard error, and leave the process hanging.
    panic::set_hook(Box::new(|panic| {
        let (thread, trace) = (thread::current(), Backtrace::capture());
        let mut words = format!("thread '{}' {panic}\n", thread.name().unwrap_or("<unnamed>"));
        words.extend((trace.status() == BacktraceStatus::Captured).then(|| trace.to_string()));
        _ = Stream::Errors.write_all(words.as_bytes()).and(Stream::Errors.flush());
    }));
    Ok(())
}

#[derive(Default)]
struct Queue {
    lines: Mutex<Lines>,
    changed: Condvar,
}

#[derive(Default)]
struct Lines {
    waiting: VecDeque<Vec<u8>>,
    /// Of those, and of the line that is being written.
    bytes: usize,
    dropped: usize,
    /// Whether the reader has outlasted someone's patience, and has taken nothing since.
    is_stuck: bool,
}

impl Queue {
    fn start(sink: impl Write + Send + 'static) -> io::Result<Arc<Self>> {
        let queue = Arc::new(Self::default());
        let shared = queue.clone();
        thread::Builder::new().name("lines".into()).spawn(move || shared.write_to(sink))?;
        Ok(queue)
    }

    fn lines(&self) -> MutexGuard<'_, Lines> {
        self.lines.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn push(&self, line: &[u8]) {
        let mut lines = self.lines();
        if lines.bytes >= QUEUED_BYTES_MAX {
            lines.dropped += 1;
        } else if !line.is_empty() {
            lines.bytes += line.len();
            lines.waiting.push_back(line.into());
            self.changed.notify_all();
        }
    }

    fn drain(&self) {
        let is_busy = |lines: &mut Lines| lines.bytes > 0 && !lines.is_stuck;
        let waited = self.changed.wait_timeout_while(self.lines(), PATIENCE, is_busy);
        let (mut lines, _) = waited.unwrap_or_else(PoisonError::into_inner);
        lines.is_stuck = lines.bytes > 0;
    }

    fn write_to(&self, mut sink: impl Write) {
        loop {
            let waited = self.changed.wait_while(self.lines(), |lines| lines.waiting.is_empty());
            let line = waited.unwrap_or_else(PoisonError::into_inner).waiting.pop_front();
            let line = line.expect("it has waited for one");
            // The log may be on the very disk that is full, and there is nowhere to report that.
            _ = sink.write_all(&line).and_then(|()| sink.flush());
            let mut lines = self.lines();
            (lines.bytes, lines.is_stuck) = (lines.bytes - line.len(), false);
            let dropped = if lines.bytes == 0 { mem::take(&mut lines.dropped) } else { 0 };
            drop(lines);
            if dropped > 0 {
                tracing::warn!(dropped, "lines were dropped, because they were not being read");
            }
            self.changed.notify_all();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader};

    use super::*;

    #[test]
    fn lines_that_nobody_reads_wait_within_a_bound_and_then_come_whole_and_in_order() {
        let (reader, writer) = io::pipe().unwrap();
        let queue = Queue::start(writer).unwrap();
        let line = |number: u64| format!("{number:0>999}");
        (0..10_000).for_each(|number| queue.push((line(number) + "\n").as_bytes()));
        queue.drain();
        assert!(queue.lines().bytes < QUEUED_BYTES_MAX + 1_000);
        let kept = 10_000 - queue.lines().dropped;
        let read = Vec::from_iter(BufReader::new(reader).lines().take(kept).map(Result::unwrap));
        assert!(kept > 1_000 && read.is_sorted() && read.iter().all(|it| it.len() == 999));
        assert_eq!(read[999], line(999));
    }
}
