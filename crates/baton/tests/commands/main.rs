//! The `baton` binary, as its users meet it: real processes, files and sockets.

mod agencies;
mod bad_input;
mod clocks;
mod exercise;
mod guests;
mod local_world;
mod operating;
mod recordings;
mod servers;
mod shell;
mod stalls;
mod syncs;
mod world;
