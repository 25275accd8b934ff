//! The export of an LND node. Its format is `proto/export.proto`.
