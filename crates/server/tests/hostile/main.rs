//! Real nodes in made-up time, against an agency that plans ahead (P7).

mod convictions;
mod group;
mod lanes;
mod mempool;
