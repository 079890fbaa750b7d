//! The build script of the treasury's contracts.
//!
//! The linker pads every address and index in the code to five bytes, for a debugger's sake. A run pays
//! for each byte of its module, and the fund would not fit the limit with them.

fn main() {
    if std::env::var("CARGO_CFG_TARGET_ARCH").is_ok_and(|arch| arch == "wasm32") {
        println!("cargo::rustc-link-arg=--compress-relocations");
        println!("cargo::rustc-link-arg=--strip-debug");
    }
}
