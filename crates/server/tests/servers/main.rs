//! Whole servers in made-up time, through restarts, lost disks, changes of seats and attacks.

mod attacks;
mod cached;
mod catching_up;
mod changing_seats;
mod downloads;
mod durability;
mod failed_syncs;
mod history;
mod lost_events;
mod overload;
mod recovery;
mod restarts;
mod rollbacks;
mod seat_storms;
mod slow_disks;
mod unwritten_checkpoints;
