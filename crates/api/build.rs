//! Generates the gRPC messages, servers and clients.

fn main() -> std::io::Result<()> {
    let serde = "#[derive(serde::Serialize, serde::Deserialize)]";
    tonic_prost_build::configure()
        .type_attribute(".picket", serde)
        // Hosts of different releases exchange these during an upgrade.
        .message_attribute(".picket", "#[serde(default)]")
        .compile_protos(
            &[
                "proto/lnrpc.proto",
                "proto/invoicesrpc.proto",
                "proto/routerrpc.proto",
                "proto/picket.proto",
                "proto/verrpc.proto",
                "proto/walletrpc.proto",
            ],
            &["proto"],
        )
}
