//! Each check of the audit, alone. Each history here is short, written by hand, and valid except
//! for one thing, and the audit must report that thing and nothing else. So no check can hide behind
//! another, as it can in a doctored run.

mod ahead;
mod borders;
mod chains;
mod commands;
mod custody;
mod effects;
mod format8;
mod handoffs;
mod motion;
mod quotas;
mod reads;
mod recordings;
mod reports;
mod retired_keys;
mod schedules;
mod shapes;
mod stored;
mod story;
mod window;
