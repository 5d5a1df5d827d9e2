//! Compiles the .proto files with `protox`, so that the build needs no system `protoc`.

use std::path::PathBuf;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo::rerun-if-changed=proto");
    let mut compiler = protox::Compiler::new(["proto"])?;
    // With source information, `grpcurl describe` shows the comments.
    compiler.include_source_info(true).include_imports(true);
    compiler
        .open_files(["torpor", "admin", "direct"].map(|name| format!("torpor/v1/{name}.proto")))?;

    let output_directory = PathBuf::from(std::env::var("OUT_DIR")?);
    std::fs::write(
        output_directory.join("descriptors.bin"),
        compiler.encode_file_descriptor_set(),
    )?;
    tonic_prost_build::configure().bytes(".").compile_fds(compiler.file_descriptor_set())?;
    Ok(())
}
