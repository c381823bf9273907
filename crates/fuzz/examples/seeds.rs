//! Writes every target's seeds to `DIRECTORY/<target>/`, for libFuzzer to start from.

use std::{env, fs, io, path::PathBuf};

fn main() -> io::Result<()> {
    let root = PathBuf::from(env::args_os().nth(1).ok_or(io::Error::other("name a directory"))?);
    for target in &kestrel_fuzz::TARGETS {
        let directory = root.join(target.name);
        fs::create_dir_all(&directory)?;
        for (nth, seed) in (target.seeds)().iter().enumerate() {
            fs::write(directory.join(format!("seed-{nth}")), seed)?;
        }
    }
    Ok(())
}
