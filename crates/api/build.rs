//! Generates the gRPC code from `proto/`, with a compiler written in Rust: no `protoc` is needed.

use std::{env, error::Error, fs, path::PathBuf};

use prost::Message;

const ROOT: &str = "../../proto";

fn main() -> Result<(), Box<dyn Error>> {
    println!("cargo::rerun-if-changed={ROOT}");
    let descriptors = protox::compile(["kestrel/v1/ledger.proto"], [ROOT])?;
    let out = PathBuf::from(env::var("OUT_DIR")?);
    fs::write(out.join("descriptors.bin"), descriptors.encode_to_vec())?;

    // Rare operations are boxed, so that a plain transfer does not pay for their size.
    let mut config = tonic_prost_build::Config::new();
    config.enable_type_names();
    config.bytes([".kestrel.v1.Columns.details"]);
    tonic_prost_build::configure()
        .boxed(".kestrel.v1.Request.operation.hold")
        .boxed(".kestrel.v1.Request.operation.confirm")
        .boxed(".kestrel.v1.Request.operation.withdraw")
        .boxed(".kestrel.v1.Request.operation.offer")
        .boxed(".kestrel.v1.Request.operation.reject")
        .boxed(".kestrel.v1.Request.operation.admin")
        .boxed(".kestrel.v1.Request.operation.return_payment")
        .boxed(".kestrel.v1.Request.operation.notify")
        .boxed(".kestrel.v1.Batch.columns")
        .boxed(".kestrel.v1.FeedPage.event_columns")
        .compile_fds_with_config(descriptors, config)?;
    Ok(())
}
