//! A simulated Bitcoin chain behind bitcoind's JSON-RPC.
