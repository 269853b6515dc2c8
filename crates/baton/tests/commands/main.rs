//! The `baton` binary, as its users meet it: real processes, files and sockets.

mod agencies;
mod bad_input;
mod local_world;
mod recordings;
mod shell;
mod world;
