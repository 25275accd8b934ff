//! Generates the export's messages.

fn main() -> std::io::Result<()> {
    let out = std::env::var("OUT_DIR").expect("Cargo sets it");
    println!("cargo::rerun-if-changed=proto");
    prost_build::Config::new()
        .file_descriptor_set_path(format!("{out}/protos.bin"))
        .compile_protos(&["proto/export.proto"], &["proto"])
}
