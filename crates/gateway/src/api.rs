//! The messages of `proto/`, and the conversions between them and the protocol's own types.

mod cells;
pub mod clock;
pub mod columns;
pub mod incoming;
pub mod json;
pub mod labels;
mod optional_hex;
pub mod outgoing;
mod place;
pub mod reports;
mod words;

tonic::include_proto!("baton.v1");

/// `Commands` of `proto/`, with each command still encoded. `batch.rs` says why.
#[derive(Clone, PartialEq, prost::Message)]
pub struct Commands {
    #[prost(bytes = "bytes", repeated, tag = "1")]
    pub commands: Vec<prost::bytes::Bytes>,
}

/// For reflection.
pub const DESCRIPTORS: &[u8] = tonic::include_file_descriptor_set!("descriptors");

/// A message takes no more entities once it has this many bytes. By default, gRPC clients refuse
/// one of over 4 MiB.
const MESSAGE_BYTES_FULL: usize = 1 << 20;
/// More than an entity takes in any message, apart from its attributes, its extras and its agency's name.
pub(crate) const ENTITY_BYTES: usize = 128;

/// Takes as many items as one message should hold.
pub fn take_part<T>(items: &mut impl Iterator<Item = T>, extra: impl Fn(&T) -> usize) -> Vec<T> {
    let (mut part, mut bytes) = (Vec::new(), 0);
    while bytes < MESSAGE_BYTES_FULL
        && let Some(item) = items.next()
    {
        bytes += ENTITY_BYTES + extra(&item);
        part.push(item);
    }
    part
}
