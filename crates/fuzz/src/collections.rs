//! The records of a contract's collections, which `contract deploy` and `upgrade` read from any file.

/// One collection, with its tag in the code and in the data.
pub(crate) fn modules() -> Vec<Vec<u8>> {
    let module = r#"(module
        (@custom "marrowgate.collections" "\01\02\03b\9d\f6\c1\6bbbank::BIDS\n")
        (@custom "marrowgate.layout" "12345678bbank::BIDS\n87654321b<widen\n")
        (memory 1) (data (i32.const 0) "\01\02\03b\9d\f6\c1\6b")
        (func (result i64) i64.const 0x6bc1f69d62030201))"#;
    vec![wat::parse_str(module).expect("it is a valid module")]
}

pub(crate) fn check(bytes: &[u8]) -> bool {
    let seed = &modules()[0][..];
    for (old, new) in [(seed, bytes), (bytes, seed)] {
        _ = marrowgate_abi::unaccounted(old, new, Some("widen"));
    }
    marrowgate_devkit::check_storage(bytes).is_ok_and(|has_records| has_records)
}
