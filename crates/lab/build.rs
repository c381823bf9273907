//! Compiles the library through which the lab takes a replica's unsynced writes away, and sets
//! its clock.

use std::{env, path::PathBuf};

const SOURCES: [&str; 2] = ["src/cluster/power.c", "src/cluster/clock.c"];

fn main() {
    SOURCES.iter().for_each(|source| println!("cargo::rerun-if-changed={source}"));
    let library = PathBuf::from(env::var_os("OUT_DIR").expect("cargo sets it")).join("power.so");
    if env::var("CARGO_CFG_TARGET_OS").is_ok_and(|system| system == "linux") {
        let mut compiler = cc::Build::new().get_compiler().to_command();
        let status = compiler.args(SOURCES).args(["-shared", "-ldl", "-o"]).arg(library).status();
        assert!(status.is_ok_and(|status| status.success()), "cannot compile {SOURCES:?}");
    } else {
        std::fs::write(library, []).expect("the build's own directory is writable");
    }
}
