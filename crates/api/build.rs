//! Generates the gRPC messages, servers and clients.

fn main() -> std::io::Result<()> {
    let serde = "#[derive(serde::Serialize, serde::Deserialize)]";
    let out = std::env::var("OUT_DIR").expect("Cargo sets it");
    tonic_prost_build::configure()
        .file_descriptor_set_path(format!("{out}/protos.bin"))
        .type_attribute(".picket", serde)
        // Hosts of different releases exchange these during an upgrade.
        .message_attribute(".picket", "#[serde(default)]")
        .compile_protos(
            &[
                "proto/lnrpc.proto",
                "proto/invoicesrpc.proto",
                "proto/chainrpc.proto",
                "proto/signrpc.proto",
                "proto/routerrpc.proto",
                "proto/picket.proto",
                "proto/books.proto",
                "proto/verrpc.proto",
                "proto/walletrpc.proto",
            ],
            &["proto"],
        )
}
