//! The published prices are the ones charged, and each operation fits a least step.

use marrowgate_ledger::costs::*;
use marrowgate_ledger::sandbox::{Sandbox, call};
use marrowgate_ledger::{Limit, NONCE_WORD_UNITS, Status};
use marrowgate_types::{Amount, BYTES_PER_UNIT, Call, FUEL_PER_UNIT, Fuel, Params, Units};

use crate::puppet::*;

fn page(name: &str) -> String {
    std::fs::read_to_string(format!("{}/../../docs/reference/{name}", env!("CARGO_MANIFEST_DIR")))
        .unwrap()
}

#[test]
fn the_published_costs_are_those_in_the_code() {
    let page = page("costs.md").replace(',', "");
    let rows = [
        ("`input` `context` `origin` `iter_close` `debug`", CURRENT.copy),
        ("`output` in a view", CURRENT.copy),
        ("`output` `fail` `event`", CURRENT.record),
        ("`storage_get` `iter_open` `snapshot_open` `snapshot_start`", CURRENT.read),
        ("`iter_next` on the contract's own storage", CURRENT.read),
        ("`iter_next` on a snapshot", CURRENT.scan),
        ("`storage_set` `storage_remove` `snapshot_remove`", CURRENT.write),
        ("`snapshot_keep`", CURRENT.keep),
        ("`transfer` `token_transfer` `token_mint`", CURRENT.transfer),
        ("`token_burn` `token_accept`", CURRENT.copy),
        ("`mul_div`", CURRENT.mul_div),
        ("`hash`", CURRENT.hash),
        ("`sha256`", CURRENT.sha256),
        ("`ed25519_verify`", CURRENT.ed25519),
        ("`call` `view`", CURRENT.call),
    ];
    let rows = rows.map(|(name, Price { base, per_16_bytes })| {
        format!("| {name} | {base} | {per_16_bytes} |")
    });
    let (check, SumPrice { points, any_factors, short, long }) =
        (CURRENT.vote_check, CURRENT.ristretto_sum);
    let facts = [
        format!("**{FUEL_PER_UNIT} fuel make one unit**"),
        format!("| 1 unit for each {BYTES_PER_UNIT} bytes"),
        format!(
            "beyond {FREE_BRANCHES} adds {} fuel to a read and {} to a write",
            CURRENT.read_per_branch, CURRENT.write_per_branch
        ),
        format!("that a call moves | {} |", CURRENT.token_read),
        format!("| `token_next` | {} | 0 | {} unless", CURRENT.token_scan, CURRENT.token_read),
        format!("holder costs {} more", CURRENT.per_credit),
        format!("| {NONCE_WORD_UNITS} units |"),
        format!("| `vote_check` | {} | {} |", check.base, check.per_point),
        format!("| `ristretto_sum` | {} | {} | {any_factors} if", points.base, points.per_point),
        format!("{short} for each such of up to 64 bits and {long} for a larger one"),
        format!("up to {} units of a call's checks", CURRENT.room_for_checks.to_units()),
    ];
    for line in rows.iter().chain(&facts) {
        assert!(page.contains(line), "docs/reference/costs.md lacks: {line}");
    }
}

#[test]
fn the_published_limits_are_those_in_the_code() {
    use Limit::*;
    let page = page("host-interface.md").replace(',', "");
    let bytes =
        [KeyBytes, ValueBytes, OutputBytes, ViewOutputBytes, HashBytes, CallInputBytes, CallDepth];
    for limit in bytes.into_iter().chain([
        EventNameBytes,
        EventBytes,
        AllEventBytes,
        Iterators,
        Snapshots,
        SumFuel,
        Purses,
    ]) {
        assert!(
            page.contains(&limit.to_string()),
            "docs/reference/host-interface.md lacks: {limit}"
        );
    }
}

#[test]
fn the_published_contract_sends_its_value_back() {
    let page = page("host-interface.md");
    let text = page.split("```").find_map(|block| block.strip_prefix("wat")).unwrap();
    let (mut chain, _) = one_puppet(0);
    let contract = chain.deploy(alice(), &wat::parse_str(text).unwrap(), &[]);
    let receipt = chain.call(bob(), Call { value: Amount(9), ..call(contract, "bounce", vec![]) });
    assert_eq!((receipt.failure(), chain.balance(bob())), (None, RICH - receipt.fee));
}

#[test]
fn a_host_call_is_charged_its_price_for_the_bytes_that_it_handles() {
    let (mut chain, contract) = one_puppet(0);
    chain.call(alice(), script().set(b"key", &[0; 93]).keep(0, b"key").on(contract));
    // Repeating a call once for each fuel in a unit makes its units equal to its fuel.
    let fuel = |script: &Script| {
        let units = |times| {
            let call = script.clone().times(times).on(contract);
            chain.state().simulate(alice(), &call).unwrap().units.0
        };
        units(FUEL_PER_UNIT as u32) - units(0)
    };
    // Each pair runs the same instructions, and differs only in what the host charges.
    let kept = || script().reopen(b"key");
    for (dear, cheap, difference) in [
        (
            script().set(b"key", &[0; 93]),
            script().event(b"", b""),
            CURRENT.write.of(96) - CURRENT.record.of(16),
        ),
        (
            script().remove(b"key"),
            script().pay(bob(), 0),
            Fuel(CURRENT.write.of(3).0.wrapping_sub(CURRENT.transfer.base.0)),
        ),
        (
            script().get(0, b"key"),
            script().get(0, b""),
            CURRENT.read.of_bytes(3) + CURRENT.read.of_bytes(93),
        ),
        (script().hash(&[0; 100]), script().hash(b""), CURRENT.hash.of_bytes(100)),
        (script().keep(0, b"ab"), script().keep(0, b""), CURRENT.keep.of_bytes(2)),
        (
            kept().open(0, b"z", b"").next(0),
            kept().open(OPENED, b"z", b"").next(0),
            CURRENT.read.base - CURRENT.scan.base,
        ),
    ] {
        assert_eq!(fuel(&dear).wrapping_sub(fuel(&cheap)), difference.0);
    }
}

#[test]
fn keys_chosen_to_lie_deep_pay_for_their_depth_wherever_the_call_is_cut() {
    let (mut chain, register) = one_puppet(0);
    let contract = chain.deploy(alice(), &CODE, &[register]);
    let scripts = [
        (script().get(0, &DEEP_KEY), CURRENT.read_per_branch),
        (script().get(1, &DEEP_KEY), CURRENT.read_per_branch),
        (script().open(0, b"", b"").next(0), CURRENT.read_per_branch),
        (script().open(1, b"", b"").next(0).times(9), CURRENT.read_per_branch.times(9)),
        (script().set(&DEEP_KEY, b"v"), CURRENT.write_per_branch),
        (script().remove(&DEEP_KEY), CURRENT.write_per_branch),
    ];
    let units = |chain: &Sandbox, script: &Script, cuts: usize| {
        let cuts = [1_000, 2_000, 20_000].map(Fuel).into_iter().cycle().take(cuts);
        chain.clone().call_with_cuts(alice(), script.on(contract), cuts).call().unwrap().used.0
    };
    let shallow = chain.clone();
    for deep in [register, contract] {
        chain.call(alice(), script().deepen().on(deep));
    }
    for (script, per_branch) in scripts {
        let surcharge = (units(&chain, &script, 0) - units(&shallow, &script, 0)) * FUEL_PER_UNIT;
        assert!((470..510).contains(&(surcharge / per_branch.0)), "{surcharge}");
        assert_eq!(units(&chain, &script, 0), units(&chain, &script, 30));
    }
    let digs_and_reads = script().deepen().get(0, &DEEP_KEY);
    assert_eq!(units(&shallow, &digs_and_reads, 0), units(&shallow, &digs_and_reads, 900));
}

#[test]
fn the_costliest_operations_get_through_least_steps_whatever_fuel_is_left() {
    assert!(marrowgate_vm::LARGEST_PRICE <= Params::default().step_units.to_fuel());
    let least = Params { block_units: Units(250), max_live: 1, ..Params::default() };
    let mut chain = Sandbox::with_params(least);
    let contract = puppets(&mut chain, 1, 0)[0];
    chain.call(alice(), script().deepen().on(contract));
    let key = DEEP_KEY;
    let costliest = script()
        .set(&key, &[0; Limit::ValueBytes.most()])
        .event(&[b'e'; Limit::EventNameBytes.most()], &[0; Limit::EventBytes.most()])
        .op(Op::Output, &[0, Limit::OutputBytes.most() as u32])
        .op(Op::Hash, &[0, Limit::HashBytes.most() as u32, SCRATCH])
        .op(Op::Grow, &[30])
        .keep(0, &key)
        .get(0, &key)
        .open(0, b"", &key)
        .next(0)
        .remove(&key);
    let id = send(&mut chain, alice(), costliest.on(contract));
    (0..12).for_each(|_| _ = chain.block());
    assert_eq!(chain.receipt(id).unwrap().status, Status::Succeeded);
}
