//! Has the linker send some functions of libsecp256k1 through `src/ldk/curve`.
//!
//! Cargo gives a build script's linker arguments only to its own package, so every package that
//! links the peers names this file as its build script.

fn main() {
    println!("cargo::rerun-if-changed=../peers/link.rs");
    for function in
        ["ec_pubkey_create", "ec_pubkey_tweak_mul", "ec_pubkey_combine", "ecdh", "ecdsa_sign"]
    {
        println!("cargo::rustc-link-arg=-Wl,--wrap=rustsecp256k1_v0_10_0_{function}");
    }
}
