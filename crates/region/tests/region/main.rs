//! Regions driven through their public interface, with no consensus in between.

mod ahead;
mod amendments;
mod blocks;
mod closures;
mod commands;
mod credit;
mod crowd;
mod edges;
mod handoff;
mod honest_loads;
mod hostile;
mod labels;
mod land;
mod lending;
mod loans;
mod motion;
mod properties;
mod quotas;
mod reports;
mod riders;
mod shapes;
mod stays;
mod tenures;
mod turns;
mod view;
mod window;
