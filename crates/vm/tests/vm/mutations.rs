//! Damaged modules and damaged frozen states are refused or run, and never panic.

use borsh::BorshDeserialize;
use marrowgate_types::Fuel;
use marrowgate_vm::{MAX_FROZEN_BYTES, Machine, NoPages, Outcome, ThawError};
use rand::RngExt;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

use crate::calls::sampler;
use crate::driver::{Call, Recorder, load, module};
use crate::generated::{for_each_seed, smith};
use crate::oracle::Frozen;

fn damage(bytes: &[u8], rng: &mut ChaCha8Rng) -> Vec<u8> {
    let mut bytes = bytes.to_vec();
    for _ in 0..rng.random_range(1..=2) {
        let at = rng.random_range(0..bytes.len());
        match rng.random_range(0..12) {
            0 => bytes.truncate(at + 1),
            1 => bytes.insert(at, rng.random()),
            2 if bytes.len() > 1 => _ = bytes.remove(at),
            3 => bytes[at] = 0xff,
            4..=6 => bytes[at] = bytes[at].wrapping_add(rng.random_range(1..8)),
            7..=9 => bytes[at] ^= 1 << rng.random_range(0..8),
            _ => bytes[at] = rng.random(),
        }
    }
    bytes
}

#[test]
fn a_damaged_module_is_refused_or_runs_alike_under_any_cuts() {
    let sampler = wat::parse_str(include_str!("sampler.wat")).unwrap();
    let mut loaded = 0;
    let seeds = for_each_seed(300, |rng| {
        let original = if rng.random() { sampler.clone() } else { smith(rng) };
        for _ in 0..50 {
            let Ok(module) = load(&damage(&original, rng)) else { continue };
            loaded += 1;
            let Some((_, export)) = module.exports().next() else { continue };
            let call = Call::new(&module, export, &vec![0; export.params()]);
            let limit = module.start_price().0 + 4000;
            assert_eq!(call.clone().finish(&[23], limit), call.finish(&[limit], limit));
        }
    });
    println!("{loaded} of {} loaded", seeds * 50);
    assert!(loaded > seeds && loaded < seeds * 40);
}

#[test]
fn a_damaged_frozen_state_is_refused_or_is_canonical_and_runs() {
    let module = sampler();
    let total = Call::main(&module, &[1000]).uncut().fuel;
    let state_at = |fuel| Call::main(&module, &[1000]).finish(&[fuel], fuel).frozen.unwrap();
    let states: Vec<Vec<u8>> = (module.start_price().0 - 1..total).map(state_at).collect();
    let decode = |state: &Vec<u8>| Frozen::try_from_slice(state).unwrap();
    let offsets: Vec<u32> = states.iter().flat_map(|state| decode(state).offsets).collect();
    let mut thawed = 0;
    let seeds = for_each_seed(500, |rng| {
        for _ in 0..100 {
            let state = states.choose(rng).unwrap();
            let bytes = if rng.random() {
                damage(state, rng)
            } else {
                // Well-formed bytes whose frames are real instructions in a wrong order.
                let mut frozen = decode(state);
                frozen.offsets.truncate(rng.random_range(0..4));
                frozen.offsets.extend(offsets.choose(rng));
                frozen.values.resize_with(rng.random_range(0..12), || rng.random());
                borsh::to_vec(&frozen).unwrap()
            };
            let Ok(mut machine) = Machine::thaw(&module, &bytes) else { continue };
            thawed += 1;
            assert_eq!(machine.freeze(), bytes);
            let outcome = machine.run(&mut Recorder::default(), &NoPages, Fuel(3000)).unwrap();
            assert!(machine.backtrace().count() > 0);
            if outcome == Outcome::OutOfFuel {
                Machine::thaw(&module, &machine.freeze()).unwrap();
            }
        }
    });
    println!("{thawed} of {} thawed", seeds * 100);
    assert!(thawed > seeds && thawed < seeds * 80);
}

#[test]
fn thawing_names_a_newer_version_and_refuses_what_is_cut_short_or_too_long() {
    let module = sampler();
    let mut frozen = Call::main(&module, &[1]).machine.freeze();
    for len in 0..frozen.len() {
        assert!(matches!(Machine::thaw(&module, &frozen[..len]), Err(ThawError::Damaged(_))));
    }
    let padded = [&frozen[..], &vec![0; MAX_FROZEN_BYTES]].concat();
    assert_eq!(Machine::thaw(&module, &padded).unwrap_err(), ThawError::Damaged("it is too long"));
    frozen[0] = 2;
    assert_eq!(Machine::thaw(&module, &frozen).unwrap_err(), ThawError::Version(2));
}

#[test]
fn a_state_that_does_not_fit_its_module_is_refused_with_the_reason() {
    let module = sampler();
    // Here `main` waits for three frames of `fib`.
    let state = Call::main(&module, &[1000]).finish(&[2700], 2700).frozen.unwrap();
    let refuses = |reason, change: fn(&mut Frozen)| {
        let mut frozen = Frozen::try_from_slice(&state).unwrap();
        change(&mut frozen);
        let thawed = Machine::thaw(&module, &borsh::to_vec(&frozen).unwrap());
        assert_eq!(thawed.unwrap_err(), ThawError::Damaged(reason));
    };
    refuses("too much fuel", |it| it.fuel_used = u64::MAX);
    refuses("no frames", |it| it.offsets.clear());
    refuses("no such instruction", |it| it.offsets[3] = 0);
    refuses("no such call", |it| it.offsets.swap(0, 3));
    refuses("the stack is too deep", |it| it.offsets = vec![it.offsets[1]; 1025]);
    refuses("wrong number of values", |it| _ = it.values.pop());
    refuses("wrong number of values", |it| it.values.push(0));
    refuses("wrong number of globals", |it| it.globals.clear());
    refuses("wrong number of tables", |it| it.tables.clear());
    refuses("wrong size of table", |it| it.tables[0].truncate(1));
    refuses("wrong size of table", |it| it.tables[0].resize(9, 0));
    refuses("too many elements", |it| it.tables[0].resize(8193, 0));
    refuses("wrong number of segments", |it| it.dropped.push(false));
    refuses("wrong size of memory", |it| it.wasm_pages = 0);
    refuses("wrong size of memory", |it| it.wasm_pages = 4);
}

#[test]
fn the_largest_state_that_can_be_reached_thaws() {
    let module = module(&format!(
        r#"(module {} {} {} (func (export "main") (local {}) (call 0)))"#,
        "(table 512 funcref)".repeat(16),
        "(global (mut i64) (i64.const 0))".repeat(1024),
        r#"(data "")"#.repeat(1024),
        "i64 ".repeat(16),
    ));
    let whole = Call::main(&module, &[]).uncut();
    let before_overflow = Call::main(&module, &[]).finish(&[u64::MAX], whole.fuel - 1);
    let frozen = Frozen::try_from_slice(&before_overflow.frozen.unwrap()).unwrap();
    assert_eq!((frozen.offsets.len(), frozen.values.len()), (1024, 16 * 1024));
}
