//! Compiles the library through which the lab takes a replica's unsynced writes away.

use std::{env, path::PathBuf};

const SOURCE: &str = "src/cluster/power.c";

fn main() {
    println!("cargo::rerun-if-changed={SOURCE}");
    let library = PathBuf::from(env::var_os("OUT_DIR").expect("cargo sets it")).join("power.so");
    if env::var("CARGO_CFG_TARGET_OS").is_ok_and(|system| system == "linux") {
        let mut compiler = cc::Build::new().get_compiler().to_command();
        let status = compiler.args(["-shared", SOURCE, "-ldl", "-o"]).arg(library).status();
        assert!(status.is_ok_and(|status| status.success()), "cannot compile {SOURCE}");
    } else {
        std::fs::write(library, []).expect("the build's own directory is writable");
    }
}
