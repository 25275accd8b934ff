//! Why a call of LND's is missing, for those that operators are likely to try.

use tonic::Status;

/// The answer to a call that Picket does not have.
pub fn absent(path: &str) -> Status {
    let reason = match path.rsplit('/').next().unwrap_or_default() {
        "SignPsbt" | "LeaseOutput" => "the wallet leases and signs only what `FundPsbt` has made",
        "ExportChannelBackup" | "VerifyChanBackup" | "RestoreChannelBackups" => {
            "the backup is one list of all channels, which `picket recover` checks and uses when \
             the cluster is lost; get it with `lncli exportchanbackup --all`"
        }
        "DeriveNextKey" | "DeriveKey" | "SignOutputRaw" | "ComputeInputScript" => {
            "the node signs no script for a tool, so coins that one locked to a key from here \
             could never be spent"
        }
        "GetMissionControlConfig" | "SetMissionControlConfig" => {
            "the search for routes has none of LND's estimators, and no settings"
        }
        "StopDaemon" => "a standby would take over; use `picket stop`",
        "DebugLevel" => "each host takes its log level from PICKET_LOG when it starts",
        "UpdateNodeAnnouncement" => {
            "the alias and the addresses are in each host's picket.toml; change them there, and \
             restart one host at a time"
        }
        _ => return Status::unimplemented(format!("Picket does not implement {path}")),
    };
    Status::unimplemented(format!("Picket does not implement {path}: {reason}"))
}
