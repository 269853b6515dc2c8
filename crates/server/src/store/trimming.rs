//! Moving the log on to its next segment, and letting go of the segments and checkpoints that
//! nobody needs any more.

use std::time::Duration;

use baton_protocol::*;

use super::{Store, checkpoint_file::checkpoint_name, jobs::Task, log::segment_name};

pub(super) enum NextSegment {
    Unprepared,
    Preparing,
    Ready(u64),
}

impl Store {
    /// Starts the next segment if this one is nearly full, and has one prepared if none is.
    pub(super) fn rotate(&mut self) {
        match self.next_segment {
            // A server's first segment grows as it is written, so it is left as soon as possible.
            NextSegment::Ready(next)
                if self.log.end.offset >= self.segment_bytes * 15 / 16 || next == 1 =>
            {
                self.trim();
                self.log.start_segment(next);
                self.index.restate(&mut self.log);
                self.next_segment = NextSegment::Unprepared;
            }
            NextSegment::Unprepared => {
                let (segment, recycle) = (self.log.end.segment + 1, self.recyclable.take());
                self.tasks.push_back(Task::Prepare { segment, bytes: self.segment_bytes, recycle });
                self.next_segment = NextSegment::Preparing;
            }
            _ => {}
        }
    }

    /// Blocks are kept for `keep_ticks` by the clock too: after an outage a region commits that
    /// many in a moment, and its clients must have time to read them.
    pub fn age(&mut self, now: Moment) {
        let keep = Duration::from_secs(self.world.limits.keep_ticks.into()) / self.world.tick_hz;
        self.ages.push_back((now, self.log.end));
        while let Some((_, place)) = self.ages.pop_front_if(|(at, _)| now - *at >= keep) {
            self.old_before = place;
        }
    }

    /// Only straight after a flush, so that nothing is let go on the strength of what is not durable.
    fn trim(&mut self) {
        for (region, shelf) in &mut self.index.shelves {
            let gone = shelf.trim(self.world.limits.keep_ticks, self.old_before);
            self.tasks.extend(
                gone.into_iter().map(|height| Task::Remove(checkpoint_name(*region, height))),
            );
        }
        while let Some(oldest) =
            self.index.segments.first_entry().filter(|oldest| *oldest.key() < self.log.end.segment)
        {
            if oldest
                .get()
                .iter()
                .any(|(region, height)| *height > self.index.shelves[region].floor)
            {
                break;
            }
            // The older one goes first: a hole in the middle of the log would look like damage.
            let older = self.recyclable.replace(oldest.remove_entry().0);
            self.tasks.extend(older.map(|segment| Task::Remove(segment_name(segment))));
        }
    }
}
