# What a crossing costs a region

A crowd's batch is executed four times in series: by the leader and a follower, at the source and at the destination. At 200,000 a second that was 60 ms of each crossing's path, and 40% of a source's thread.

None of these changes alters a result. `cargo run --release -p baton-region --example ticks -- stampede jam` times them, and prints the hash that shows it.
