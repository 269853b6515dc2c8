//! Each model is searched whole, and again with each of its rules left out.

mod agendas;
mod ahead;
mod chains;
mod clock;
mod copies;
mod council;
mod disks;
mod final_pause;
mod handoff;
mod height;
mod idle;
mod notices;
mod old_disk;
mod order;
mod overrun;
mod recorders;
mod rejoin;
mod reseat;
mod search;
mod successor;
mod takeover;
mod unlock;
mod waiting;
