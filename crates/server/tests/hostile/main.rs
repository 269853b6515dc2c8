//! Real nodes in made-up time, against an agency that plans ahead (P7).

mod bulk;
mod convictions;
mod group;
mod lanes;
mod link_share;
mod measured;
mod mempool;
mod time_slices;
mod waiting_chunks;
