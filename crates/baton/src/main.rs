//! The `baton` command line. Each command is one file in `commands/`.

mod blueprint;
mod commands;
mod connection;
mod injects;
mod loads;
mod monitor;
mod order;
mod own_server;
mod parse;
mod recording_path;
mod view;
mod world_path;

use std::process::ExitCode;

use baton_console::{Logs, output, stop};
use clap::Parser;

// This allocator uses a fifth less CPU than the system's: see `journal/allocator.md`.
#[global_allocator]
static ALLOCATOR: prefetching::Allocator = prefetching::Allocator;

/// One shared world on many organisations' servers, which holds when some of them fail or lie.
#[derive(Parser)]
#[command(name = "baton", version, after_help = EXAMPLES)]
struct Cli {
    #[command(subcommand)]
    command: commands::Command,
    #[command(flatten)]
    logs: Logs,
}

const EXAMPLES: &str = "\
A world on this machine:
  baton init town --grid 3x2 --population 10000
  baton up town &
  baton clock start --world town
  baton status --world town

A world among agencies that do not trust each other:
  baton enrol, assemble, load, check, init-disks and serve, in that order

Exit codes: 0 for yes, 1 for no (rejected, unwell, a promise broken), 2 if it could not be done.";

fn main() -> ExitCode {
    let Cli { command, logs } = Cli::parse();
    baton_console::run(&logs, command.log_level(), || command.run())
}

/// mimalloc leaves the address of its next free block at the start of the one that it hands out.
mod prefetching {
    #![allow(unsafe_code)]
    use std::alloc::{GlobalAlloc, Layout};

    use mimalloc::MiMalloc;

    pub struct Allocator;

    unsafe impl GlobalAlloc for Allocator {
        unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
            let block = unsafe { MiMalloc.alloc(layout) };
            #[cfg(target_arch = "x86_64")]
            if layout.size() <= 1024 && !block.is_null() {
                use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
                unsafe {
                    let next = block.cast::<*const i8>().read_volatile();
                    _mm_prefetch(next, _MM_HINT_T0);
                    _mm_prefetch(next.wrapping_add(layout.size().min(128) - 1), _MM_HINT_T0);
                }
            }
            block
        }

        unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
            unsafe { MiMalloc.dealloc(block, layout) }
        }

        unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
            unsafe { MiMalloc.alloc_zeroed(layout) }
        }

        unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
            unsafe { MiMalloc.realloc(block, layout, size) }
        }
    }
}
