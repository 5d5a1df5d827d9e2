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
    let descriptors = compiler.file_descriptor_set();
    tonic_prost_build::configure()
        .bytes(".")
        .build_server(false)
        .compile_fds(descriptors.clone())?;
    // The servers are generated separately, because only requests have a limit on their fields.
    let server_directory = output_directory.join("servers");
    std::fs::create_dir_all(&server_directory)?;
    tonic_prost_build::configure()
        .build_client(false)
        .extern_path(".torpor.v1", "crate::v1")
        .codec_path("crate::request_codec::RequestCodec")
        .out_dir(server_directory)
        .compile_fds(descriptors)?;
    Ok(())
}
