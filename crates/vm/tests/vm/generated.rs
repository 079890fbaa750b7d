//! Cuts change nothing, and the answer is wasmi's, for modules made from a seed.
//!
//! `MARROWGATE_VM_SEEDS=N` tries N seeds in each test instead of the usual few hundred.

use arbitrary::Unstructured;
use marrowgate_vm::LoadError;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::driver::load;
use crate::oracle::Oracle;
use crate::programs;

/// Names the seed if its check panics.
struct Seed(u64);

impl Drop for Seed {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("with seed {}", self.0);
        }
    }
}

pub(crate) fn for_each_seed(usual: u64, mut check: impl FnMut(&mut ChaCha8Rng)) -> u64 {
    let seeds = std::env::var("MARROWGATE_VM_SEEDS").map_or(usual, |seeds| seeds.parse().unwrap());
    for seed in (0..seeds).map(Seed) {
        check(&mut ChaCha8Rng::seed_from_u64(seed.0));
    }
    seeds
}

/// A module that uses any of the accepted features.
pub(crate) fn smith(rng: &mut ChaCha8Rng) -> Vec<u8> {
    let config = wasm_smith::Config {
        compact_imports_enabled: false,
        exceptions_enabled: false,
        gc_enabled: false,
        memory64_enabled: false,
        relaxed_simd_enabled: false,
        simd_enabled: false,
        tail_call_enabled: false,
        threads_enabled: false,
        wide_arithmetic_enabled: false,
        // Without this most calls trap within a few instructions.
        disallow_traps: !rng.next_u32().is_multiple_of(3),
        export_everything: true,
        max_imports: 0,
        min_types: 2,
        min_funcs: 3,
        max_funcs: 8,
        max_globals: 10,
        max_data_segments: 4,
        max_element_segments: 4,
        max_instructions: 600,
        min_memories: 1,
        // Growth then fails at the same size in both engines.
        memory_max_size_required: true,
        max_memory32_bytes: 4 << 16,
        table_max_size_required: true,
        max_tables: 3,
        max_table_elements: 100,
        ..Default::default()
    };
    let mut entropy = vec![0; 16 * 1024];
    rng.fill_bytes(&mut entropy);
    wasm_smith::Module::new(config, &mut Unstructured::new(&entropy)).unwrap().to_bytes()
}

#[test]
fn any_cuts_of_a_wasm_smith_module_give_the_uncut_result_and_wasmis() {
    let mut oracle = Oracle::new(5_000);
    let seeds = for_each_seed(500, |rng| {
        let wasm = smith(rng);
        let module = match load(&wasm) {
            Err(LoadError::SegmentOutOfBounds { .. }) => return,
            loaded => loaded.unwrap(),
        };
        for (name, _) in module.exports() {
            oracle.check(&wasm, &module, name, rng);
        }
    });
    println!("{oracle:?}");
    assert!(oracle.returned > seeds / 2 && oracle.trapped > seeds / 4 && oracle.endless > 0);
}

#[test]
fn any_cuts_of_a_dense_program_give_the_uncut_result_and_wasmis() {
    let mut oracle = Oracle::new(20_000);
    let seeds = for_each_seed(1000, |rng| {
        let wasm = wat::parse_str(programs::generate(rng)).unwrap();
        oracle.check(&wasm, &load(&wasm).unwrap(), "main", rng);
    });
    println!("{oracle:?}");
    assert!(oracle.returned > seeds / 2 && oracle.trapped > seeds / 50);
}
