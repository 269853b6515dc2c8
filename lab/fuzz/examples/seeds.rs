//! Writes each target's first inputs under `corpus/`.

use std::{fs, io, path::Path};

use baton_fuzz::*;

fn main() -> io::Result<()> {
    let all = [
        ("frames", framing::seeds()),
        ("packed", packed::seeds()),
        ("peer_frames", node::frame_seeds()),
        ("signed_frames", node::envelope_seeds()),
        ("certified_frames", node::envelope_seeds()),
        ("requests", node::request_seeds()),
        ("responses", session::seeds()),
        ("schedule", schedule::seeds()),
        ("gateway", gateway::seeds()),
        ("dis", bridge::datagram_seeds()),
        ("cot", bridge::stream_seeds()),
        ("disk", disk::seeds()),
        ("checkpoint", region::checkpoint_seeds()),
        ("stage", region::stage_seeds()),
        ("world_file", files::world_seeds()),
        ("small_files", files::small_seeds()),
        ("shapes", shapes::seeds()),
        ("scenario", files::scenario_seeds()),
        ("recording", recording::file_seeds()),
        ("entries", recording::entry_seeds()),
    ];
    for (target, seeds) in all {
        let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("corpus").join(target);
        fs::create_dir_all(&folder)?;
        for (number, seed) in seeds.iter().enumerate() {
            fs::write(folder.join(format!("seed-{number}")), seed)?;
        }
    }
    Ok(())
}
