//! What loading turns down, and what it says.

use marrowgate_vm::{Limits, LoadError, MAX_MODULE_BYTES, Module};

use crate::driver::{load, module};

fn refusal(fields: &str) -> LoadError {
    load(&wat::parse_str(format!("(module {fields})")).unwrap()).unwrap_err()
}

#[test]
fn before_floats_were_a_feature_they_were_refused_wherever_they_appeared() {
    for fields in [
        "(type (func (param f32)))",
        "(global f64 (f64.const 0))",
        "(func (local f64))",
        "(func (drop (f32.const 1)))",
        "(func unreachable f64.add drop)",
        "(func unreachable i32.trunc_sat_f32_s drop)",
        "(func unreachable i32.trunc_f32_s drop)",
        "(func unreachable i64.reinterpret_f64 drop)",
        "(func (block (result f32) unreachable) drop)",
        "(memory 1) (func (drop (f32.load (i32.const 0))))",
    ] {
        let wasm = wat::parse_str(format!("(module {fields})")).unwrap();
        let refusal = Module::load(&wasm, &Limits::default(), &[]).unwrap_err();
        assert!(matches!(refusal, LoadError::Float { .. }), "{fields}");
        load(&wasm).unwrap();
    }
}

#[test]
fn simd_is_refused() {
    for fields in ["(func (param v128))", "(func (drop (v128.const i64x2 0 0)))"] {
        assert!(matches!(refusal(fields), LoadError::Simd { .. }), "{fields}");
    }
}

#[test]
fn later_extensions_are_refused() {
    for fields in ["(func (return_call 0))", "(memory i64 1)", "(memory 1 1 shared)", "(tag)"] {
        assert!(matches!(refusal(fields), LoadError::Unsupported { .. }), "{fields}");
    }
}

#[test]
fn an_import_must_be_a_function_that_the_host_offers_with_its_type() {
    let unknown = refusal(r#"(import "env" "abort" (func))"#);
    assert_eq!(unknown, LoadError::UnknownImport { module: "env".into(), name: "abort".into() });
    let memory = refusal(r#"(import "test" "stop" (memory 1))"#);
    assert!(matches!(memory, LoadError::UnknownImport { .. }));
    let mistyped = refusal(r#"(import "test" "stop" (func (param i64)))"#);
    assert_eq!(mistyped, LoadError::ImportType { name: "stop", params: 1, results: 0 });
}

#[test]
fn a_module_of_exactly_the_largest_size_loads_and_one_byte_more_does_not() {
    let padded = |len| wat::parse_str(format!(r#"(module (@custom "p" "{}"))"#, "x".repeat(len)));
    let len = MAX_MODULE_BYTES - 14;
    let largest = padded(len).unwrap();
    assert_eq!(largest.len(), MAX_MODULE_BYTES);
    assert_eq!(load(&largest).unwrap().custom_section("p").unwrap().len(), len);
    let error = load(&padded(len + 1).unwrap()).unwrap_err();
    assert_eq!(error, LoadError::TooLarge { bytes: MAX_MODULE_BYTES + 1, limit: MAX_MODULE_BYTES });
}

#[test]
fn every_count_has_a_bound() {
    module("(module (memory 32 65536) (table 8192 funcref))");
    assert!(matches!(refusal("(memory 33)"), LoadError::MemoryTooLarge { .. }));
    for (fields, limit) in [
        ("(table 8192 funcref) (table 1 funcref)".to_owned(), 8192),
        ("(table 0xffffffff funcref)".to_owned(), 8192),
        ("(table 0 funcref)".repeat(17), 16),
        ("(global (mut i32) (i32.const 0))".repeat(1025), 1024),
        (r#"(data "")"#.repeat(1025), 1024),
        (format!("(func (local {}))", "i32 ".repeat(4097)), 4096),
        (format!("(func {} unreachable)", "i32.const 0 ".repeat(4097)), 4096),
    ] {
        assert!(matches!(refusal(&fields), LoadError::TooMany { limit: it, .. } if it == limit));
    }
}

#[test]
fn a_small_module_that_is_slow_to_validate_is_refused() {
    let wide = format!("(type $wide (func (result {})))", "i32 ".repeat(1000));
    for functions in [
        format!("(func (type $wide) unreachable br_table {})", "0 ".repeat(10_000)),
        format!("(func (type $wide) unreachable {})", "br_if 0 return ".repeat(10_000)),
        format!("(func (type $wide) {})", "call 0 return ".repeat(10_000)),
        "(func (type $wide) unreachable)".repeat(1000),
        format!("(func (local {}))", "i32 ".repeat(4000)).repeat(100),
    ] {
        let error = refusal(&format!("{wide} {functions}"));
        assert!(error.to_string().contains("for its size"), "{error}");
    }
}

#[test]
fn a_segment_outside_its_memory_or_table_is_refused() {
    for fields in [
        r#"(memory 1) (data (i32.const 65535) "ab")"#,
        r#"(memory 1) (data (i32.const -1) "")"#,
        "(table 1 funcref) (func) (elem (i32.const 1) 0)",
    ] {
        assert!(matches!(refusal(fields), LoadError::SegmentOutOfBounds { .. }), "{fields}");
    }
}

#[test]
fn a_refusal_can_name_its_function() {
    for (fields, function) in [
        ("(func $fine) (func $wide (drop (v128.const i64x2 0 0)))", Some("wide")),
        (
            r#"(import "env" "now" (func $now)) (func $fine) (func $clock (call $now))"#,
            Some("clock"),
        ),
        ("(func) (func (return_call 0))", Some("1")),
        ("(func $fine) (memory 33)", None),
    ] {
        let wasm = wat::parse_str(format!("(module {fields})")).unwrap();
        assert_eq!(load(&wasm).unwrap_err().function(&wasm).as_deref(), function, "{fields}");
    }
}
