//! Dust at chosen addresses makes no account lie deep, and changes no balance and no proof's answer.

use marrowgate_ledger::sandbox::Sandbox;
use marrowgate_ledger::{Receipt, Status};
use marrowgate_types::{Action, Address, Amount, Params, Rules};

use crate::puppet::*;

/// The root, 12 branches and a bucket, and two chunks of the namesakes' tree.
const MOST_CHUNKS: usize = 16;

/// Addresses that differ from `address` in one nibble each, and enough beside it to split a bucket.
pub(crate) fn comb(address: Address) -> Vec<Address> {
    let flipped = |at: usize, bits: u8| {
        let mut other = address;
        other.0[at] ^= bits;
        other
    };
    let teeth = (0..31).flat_map(|at| [flipped(at, 16), flipped(at, 1)]);
    teeth.chain((1..=33).map(|bits| flipped(31, bits))).collect()
}

fn pay_each(chain: &mut Sandbox, sender: Address, addresses: &[Address]) {
    let pay = |&to| chain.send(sender, Action::Transfer { to, amount: Amount(1) });
    for id in Vec::from_iter(addresses.iter().map(pay)) {
        assert_eq!(chain.wait(id).status, Status::Succeeded);
    }
}

/// Checks an account's balance and its proof, and gives the length of that.
fn chunks_to(chain: &Sandbox, address: Address, balance: Amount) -> usize {
    let proof = chain.state().prove_balance(address).unwrap();
    assert_eq!(proof.verify(chain.state().root(), address).unwrap(), balance);
    assert_eq!(chain.state().balances(&[address]).unwrap(), [balance]);
    assert_eq!(chain.balance(address), balance);
    proof.0.chunks.len()
}

#[test]
fn dust_under_rules_3_makes_no_account_lie_deep_and_earlier_dust_changes_no_answer() {
    for &rules in Rules::ALL.iter().filter(|&&it| it <= Rules::CURRENT) {
        let mut chain = Sandbox::under_first_rules(Params::default());
        chain.go_on_under(rules);
        let (early, late, funds) = (Sandbox::user(70), Sandbox::user(71), Amount(1 << 40));
        let (dust, money) = ([comb(early), comb(late)].concat(), chain.state().money().unwrap());
        chain.fund(alice(), funds);
        chain.fund(early, funds);
        pay_each(&mut chain, alice(), &dust);
        let depth = chunks_to(&chain, early, funds);
        assert_eq!(depth > 60, rules < Rules::THIRD);
        // Every proof now looks among the namesakes first.
        let most = if rules < Rules::THIRD { depth + 2 } else { MOST_CHUNKS };

        chain.upgrade();
        chain.block();
        assert!(chunks_to(&chain, late, Amount::ZERO) <= most);
        chain.fund(late, funds);
        assert!(chunks_to(&chain, late, funds) <= MOST_CHUNKS);
        let fresh = Sandbox::user(72);
        pay_each(&mut chain, alice(), &comb(fresh));
        chain.fund(fresh, funds);
        assert!(comb(fresh).iter().all(|&it| chunks_to(&chain, it, Amount(1)) <= MOST_CHUNKS));
        assert!(chunks_to(&chain, fresh, funds) <= MOST_CHUNKS);
        for account in [early, late] {
            assert!(chunks_to(&chain, account, funds) <= most);
            pay_each(&mut chain, account, &dust);
            assert_eq!(chain.state().account(account).unwrap().next_nonce.0, dust.len() as u64);
        }
        assert!(dust.iter().all(|&it| chunks_to(&chain, it, Amount(3)) <= most));
        assert_eq!(chain.state().money().unwrap(), money);
    }
}

#[test]
fn the_move_leaves_every_account_where_released_verifiers_look_for_it() {
    let mut chain = Sandbox::under_first_rules(Params::default());
    let (holder, funds) = (Sandbox::user(70), Amount(1 << 40));
    chain.fund(alice(), funds);
    chain.fund(holder, funds);
    pay_each(&mut chain, alice(), &comb(holder));
    chain.upgrade();
    chain.block();
    for address in comb(holder).into_iter().chain([holder]) {
        let (proof, root) = (chain.state().prove_balance(address).unwrap().0, chain.state().root());
        let accounts = proof.verifier().get(root, b"ledger.1").unwrap().unwrap().links[0];
        assert!(proof.verifier().get(accounts, &address.0).unwrap().is_some());
    }
}

#[test]
fn calls_that_stage_credits_under_combs_of_others_wait_for_their_effort() {
    let targets = Vec::from_iter((100..360).map(Sandbox::user));
    let pay = |all: &[Address]| all.iter().fold(script(), |script, &to| script.pay(to, 1));
    let [now, before] = [Rules::CURRENT, Rules::SECOND].map(|rules| {
        let mut chain = Sandbox::under_first_rules(Params::default());
        chain.go_on_under(rules);
        let contracts = puppets(&mut chain, 52 + 40, 1 << 20);
        for (targets, &contract) in targets.chunks(5).zip(&contracts) {
            let dust = Vec::from_iter(targets.iter().flat_map(|&it| comb(it)));
            // Each has the spare units until it has staged all, and then never ends.
            let call =
                tipped(pay(&dust).forever().on(contract), 1 + chain.state().height().0 as u128);
            send(&mut chain, alice(), call);
            (0..2).for_each(|_| _ = chain.block());
        }
        let call = |&contract| send(&mut chain, bob(), pay(&targets).forever().on(contract));
        let ids = Vec::from_iter(contracts[52..].iter().map(call));
        chain.block();
        let is_running = |it: &&Receipt| it.status == Status::Running;
        ids.iter().filter_map(|&id| chain.receipt(id).filter(is_running)).count()
    });
    // Each takes 50 chunks or more for each target, which count as 52 ms of the second that new calls have.
    assert!((1..=1_000 / 52 + 1).contains(&now) && before == 40, "{now} and {before}");
}
