//! The step checker passes a sound chain and fires on each planted bug.

use marrowgate_audit::steps::{StepViolation, Steps};
use marrowgate_client::api::{BlockOutcomes, BlockSummary, Outcome, TxStatus};
use marrowgate_types::*;

const ID: TxId = TxId([1; 32]);

fn step(number: u8) -> Continuation {
    let (before, after) = (Hash([number - 1; 32]), Some(Hash([number; 32])));
    Continuation { computation: ID, step: number.into(), units: Units(250), before, after }
}

/// Checks a chain whose block 1 starts a computation, with `steps` at the heights given.
fn check(steps: &[(u64, Continuation)]) -> Vec<StepViolation> {
    let mut checker = Steps::new(&Params::default());
    let started = Outcome {
        unverified: false,
        id: ID,
        status: TxStatus::Running,
        r#final: true,
        units: Units(1),
        fee: Amount(1),
    };
    let block = |height| BlockOutcomes {
        block: BlockSummary {
            height: Height(height),
            hash: BlockHash::ZERO,
            state_root: Hash::ZERO,
            time: Timestamp::ZERO,
        },
        producer: ProducerId(0),
        continuations: steps.iter().filter(|step| step.0 == height).map(|step| step.1).collect(),
        outcomes: if height == 1 { vec![started] } else { vec![] },
        repeats: vec![],
    };
    (1..=steps[steps.len() - 1].0).flat_map(|height| checker.check(&block(height))).collect()
}

#[test]
fn a_step_in_every_twenty_blocks_is_enough() {
    assert_eq!(check(&[(21, step(1)), (41, step(2)), (42, step(3))]), []);
}

#[test]
fn a_late_step_is_caught() {
    let starved = StepViolation::Starved { height: Height(21), id: ID, gap: 20 };
    assert_eq!(check(&[(22, step(1))]), [starved]);
}

#[test]
fn a_skipped_or_repeated_step_is_caught() {
    for found in [1, 3] {
        let wrong =
            StepViolation::WrongNumber { height: Height(3), id: ID, due: 2, found: found.into() };
        assert_eq!(check(&[(2, step(1)), (3, step(found))]), [wrong]);
    }
}

#[test]
fn a_step_from_another_state_or_after_the_end_is_caught() {
    let forged = Continuation { before: Hash([9; 32]), ..step(2) };
    assert_eq!(
        check(&[(2, step(1)), (3, forged)]),
        [StepViolation::WrongState { height: Height(3), id: ID }]
    );
    let last = Continuation { after: None, ..step(1) };
    for height in [3, 100] {
        assert_eq!(
            check(&[(2, last), (height, step(2))]),
            [StepViolation::AfterEnd { height: Height(height), id: ID }]
        );
    }
}
