//! The prover keeps a table of 30 KB on its stack, for which a contract's has no room.

fn main() {
    if std::env::var("CARGO_CFG_TARGET_ARCH").is_ok_and(|arch| arch == "wasm32") {
        println!("cargo::rustc-link-arg=-zstack-size=262144");
    }
}
