//! Drills: a scenario played against real servers, and judged by what its clients saw.
//!
//! These follow from the scenario and its seed, with no IO or clock:
//! - [`scenario`] reads and checks the file, and [`Stage`] is the world that it describes;
//! - [`population`] makes the first entities, and [`traffic`] the commands and the watchers;
//! - [`faults`] says who suffers what and when, and [`lies`] is a server that lies;
//! - [`ClockPlan`] has the schedules that pause the world and change its speed;
//! - [`measure`] turns what clients received into the figures of the [`report`].
//!
//! These do it for real:
//! - [`run`] directs a run, on one machine or several;
//! - `fleet` starts, signals and meters the servers' processes, and damages their disks;
//! - `links` carries their packets over links of finite size;
//! - [`faulty_server`] is such a process when the harm must be done from inside it;
//! - `clients` observe, command, watch and sample, and feed the audit.

mod apart;
mod clients;
mod clock_plan;
pub mod faults;
pub mod faulty_server;
mod fleet;
pub mod lies;
mod links;
pub mod measure;
pub mod population;
pub mod report;
pub mod run;
pub mod scenario;
mod seed;
mod stage;
pub mod traffic;

pub use clock_plan::ClockPlan;
pub use stage::{Draft, Stage};
