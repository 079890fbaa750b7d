//! Traffic that is the same in every run, and reaches every part of the scheduler.

use marrowgate_ledger::sandbox::Sandbox;
use marrowgate_types::{Action, Address, Amount, Hash, Nonce, Params, Units, encode};

use crate::puppet::*;

/// Few places and little effort, so that calls wait for both.
pub(crate) fn crowded() -> Params {
    let (block_units, ordinary_units) = (Units(3_000), Units(70_000));
    Params { block_units, ordinary_units, max_live: 4, step_gap_blocks: 3, ..Params::default() }
}

/// Queues one block's transactions: quiet and busy blocks, short and long calls, and cancels.
pub(crate) fn queue_traffic(chain: &mut Sandbox, contracts: &[Address]) {
    let height = chain.state().height().0;
    for index in 0..[150u64, 3, 0, 40, 0, 0, 0][height as usize % 7] {
        let [kind, contract, size, tip, ..] = Hash::of(&encode(&(height, index))).0;
        let sender = [alice(), bob()][index as usize % 2];
        let work = match kind % 32 {
            0 => script().pay_many(300 + u32::from(size), 1).idle(2_500),
            1 => script().idle(2_100 + 9 * u64::from(size)),
            2..=4 => {
                let next = chain.state().account(sender).unwrap().next_nonce;
                chain.send(
                    sender,
                    Action::Cancel { nonce: Nonce(next.0.saturating_sub(1 + u64::from(size))) },
                );
                continue;
            }
            5 => {
                chain.send(sender, Action::Transfer { to: member(size.into()), amount: Amount(1) });
                continue;
            }
            _ => script().set(&[size], &[kind]).idle(u64::from(size) * 3 / 4),
        };
        let call = work.on(contracts[usize::from(contract) % contracts.len()]);
        send(chain, sender, tipped(capped(call, 9_000), u128::from(tip % 3)));
    }
}

/// Makes 140 blocks of that traffic, and gives a line for every twentieth.
pub(crate) fn story(mut chain: Sandbox) -> String {
    let (contracts, mut outcomes) = (puppets(&mut chain, 9, 1 << 40), Hash::ZERO);
    let mut lines = String::new();
    for count in 1..=140 {
        queue_traffic(&mut chain, &contracts);
        outcomes = Hash::of(&encode(&(outcomes, chain.block())));
        if count % 20 == 0 {
            lines += &format!("{} {outcomes:.16}\n", chain.state().root());
        }
    }
    lines
}
