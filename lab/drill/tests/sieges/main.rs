//! One agency, with its server and its client key, against real nodes in made-up time, at f = 1, 2
//! and 3. What the honest servers spend is counted in allocations, which no machine's speed changes.

mod field;
mod wear;
mod wedge;
