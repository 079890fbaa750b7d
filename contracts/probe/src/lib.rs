//! A contract that exposes each part of the SDK, so that the SDK's tests can run it for real.

#![no_std]

extern crate alloc;

use alloc::collections::{BTreeMap, BTreeSet};

use marrowgate_sdk::prelude::*;

const NOTES: Map<(String, i32), Vec<u8>> = Map::new(b'n');
const OWNER: Value<Address> = Value::new(b'o');
const SUMS: Map<u64, u128> = Map::new(b's');
/// Another probe's `SUMS` and `OWNER`: as they are, and declared wrongly.
const THEIR_SUMS: ForeignMap<u64, u128> = ForeignMap::new(b's');
const SPLIT_SUMS: ForeignMap<u64, (u32, [u8; 12])> = ForeignMap::new(b's');
const SHORT_SUMS: ForeignMap<u64, u32> = ForeignMap::new(b's');
const SHORT_KEYS: ForeignMap<u32, u128> = ForeignMap::new(b's');
const SHORT_OWNER: ForeignValue<u32> = ForeignValue::new(b'o');

#[data]
enum Edit {
    Put { topic: String, rank: i32, note: Vec<u8> },
    Remove(String, i32),
    Disown,
}

type Notes = Vec<((String, i32), Vec<u8>)>;

#[contract]
mod methods {
    use super::*;

    #[event]
    struct Sent {
        to: Address,
        amount: Amount,
    }

    #[init]
    fn init(owner: Address) {
        OWNER.set(&owner);
    }

    #[call(guard = owner_only)]
    fn edit(edits: Vec<Edit>) {
        for edit in edits {
            match edit {
                Edit::Put { topic, rank, note } => NOTES.insert(&(topic, rank), &note),
                Edit::Remove(topic, rank) => NOTES.remove(&(topic, rank)),
                Edit::Disown => OWNER.remove(),
            }
        }
    }

    #[view]
    fn notes(topic: Option<String>) -> Notes {
        topic.map_or_else(|| NOTES.iter(), |topic| NOTES.iter_under(&topic)).collect()
    }

    #[view]
    fn note(topic: String, rank: i32) -> Option<Vec<u8>> {
        NOTES.get(&(topic, rank))
    }

    #[call]
    fn keep(key: u8) {
        Snapshot::named(0).keep(&key);
    }

    #[view]
    fn kept_notes(key: u8) -> Option<Notes> {
        Snapshot::kept(&key).map(|snapshot| NOTES.at(snapshot).iter().collect())
    }

    #[call]
    fn set_sums(sums: BTreeMap<u64, u128>, tags: Vec<Option<BTreeSet<u8>>>) -> u32 {
        for (key, sum) in sums {
            SUMS.insert(&key, &sum);
        }
        tags.iter().flatten().flatten().count() as u32
    }

    #[view]
    fn their_sum(read_as: String) -> Option<u128> {
        let theirs = Snapshot::named(0);
        match &*read_as {
            "declared" => THEIR_SUMS.at(theirs).get(&1),
            "head" => SPLIT_SUMS.at(theirs).heads::<u32>().get(&1).map(u128::from),
            "own" => THEIR_SUMS.at(Snapshot::OWN).get(&1),
            "short" => SHORT_SUMS.at(theirs).get(&1).map(u128::from),
            "short entry" => SHORT_SUMS.at(theirs).iter().next().map(|(_, sum)| sum.into()),
            "short key" => SHORT_KEYS.at(theirs).iter().next().map(|(_, sum)| sum),
            _ => SHORT_OWNER.at(theirs).get().map(u128::from),
        }
    }

    /// It has the name of a host function, which the linker must not confuse it with.
    #[call(payable, max_input = 32)]
    fn transfer(to: Address) -> (Address, Address, Amount, (u64, u64, u64)) {
        let context = context();
        marrowgate_sdk::transfer(&to, context.value);
        emit(&Sent { to, amount: context.value });
        let times = (context.height, context.time_ms, context.held_ms);
        (context.contract, context.deployer, context.balance, times)
    }

    #[view]
    fn arithmetic(a: u128, b: u128, c: u128) -> (u128, [u8; 32]) {
        (mul_div(a, b, c), hash_of(&(a, b, c)))
    }

    #[call(max_units = 500_000)]
    fn allocate(bytes: u32, times: u32) {
        for _ in 0..times {
            core::hint::black_box(vec![1u8; bytes as usize]);
        }
    }

    #[call]
    fn panic(word: String, times: u32) {
        panic!("said {}", word.repeat(times as usize));
    }
}

fn owner_only() {
    require!(OWNER.get() == Some(context().caller), "only the owner may edit");
}
