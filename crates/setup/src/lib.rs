//! Making a world, and keeping it in files: the map, the placement of groups on servers, the world
//! file, keys, and the cards that agencies exchange.

mod adoption;
mod card;
mod draft;
mod file;
mod firewall;
mod folder;
mod key_file;
mod link_load;
mod load;
mod map;
mod network;
mod placement;
mod ports;
mod projection;
mod quotas;
mod times;
mod toml_file;
mod when;
mod world_file;

pub use adoption::{sync_folder, sync_names};
pub use card::*;
pub use draft::*;
pub use file::{
    FileError, NewFile, Readers, make_folder, make_private_folder, read_if_there, read_text,
    text_of,
};
pub use firewall::Firewall;
pub use folder::*;
pub use key_file::*;
pub use link_load::*;
pub use load::*;
pub use map::*;
pub use network::Network;
pub use placement::*;
pub use ports::*;
pub use projection::*;
pub use quotas::*;
pub use times::*;
pub use toml_file::*;
pub use when::{TooLate, When};
pub use world_file::*;
