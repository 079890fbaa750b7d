//! Fork switches forced at each position of a real dividend, and of a call with many events.

use std::sync::mpsc;

use marrowgate_sim::{Counts, Position, Run, Seen, Setup};
use marrowgate_types::{Action, Address, Amount, Call, Units};

/// Pays 300 members in about five steps, with the network split as one of them is proposed.
fn dividend_forked_at(position: Position, twins: &[usize]) -> Counts {
    let mut setup = Setup { members: 300, ..Setup::new(7, 2) };
    (setup.params.block_units, setup.params.max_live) = (Units(500), 2);
    let mut run = Run::new(setup.clone(), 1).unwrap();
    run.traffic_ms = None;
    let dividend = run.clients.dividend(&setup, 0, Amount::ZERO);
    run.cluster.submit(3, vec![dividend]);
    assert!(run.fork_at(position, twins, 20).unwrap());
    run.pass_slots(6).unwrap();
    run.stop_lying();
    let counts = run.heal().unwrap().counts;
    assert_eq!((counts[Seen::Dividend], counts[Seen::Landing]), (1, 1));
    counts
}

#[test]
fn a_dividend_pays_exactly_once_when_an_executed_block_is_dropped_at_any_position() {
    for position in Position::ALL {
        let [dropped, _] = position.forks();
        assert!(dividend_forked_at(position, &[])[dropped] > 0, "{position:?}");
    }
}

#[test]
fn a_dividend_pays_exactly_once_when_a_confirmed_block_is_undone_at_any_position() {
    for position in Position::ALL {
        let [_, undone] = position.forks();
        assert!(dividend_forked_at(position, &[0, 4])[undone] > 0, "{position:?}");
    }
}

/// Announces the square roots of 0 to 2,999.
const ANNOUNCER: &str = r#"(module
  (import "marrowgate" "event" (func $event (param i32 i32 i32 i32)))
  (memory (export "memory") 1)
  (data (i32.const 8) "root")
  (func (export "run") (local $n i32)
    (loop
      (f64.store (i32.const 0) (f64.sqrt (f64.convert_i32_u (local.get $n))))
      (call $event (i32.const 8) (i32.const 4) (i32.const 0) (i32.const 8))
      (br_if 0 (i32.lt_u (local.tee $n (i32.add (local.get $n) (i32.const 1))) (i32.const 3000))))))"#;

#[test]
fn a_log_of_events_lands_whole_after_a_fork_and_a_power_cut_at_any_position() {
    /// Each event counts as 28 of a receipt's 16 KiB.
    const IN_RECEIPT: u32 = 16_384 / 28;
    for position in Position::ALL {
        let mut setup = Setup::new(7, 0);
        (setup.params.block_units, setup.params.max_live) = (Units(500), 2);
        let mut run = Run::new(setup, 1).unwrap();
        run.traffic_ms = None;
        let code = wat::parse_str(ANNOUNCER).unwrap();
        let deploy = run.clients.next(Action::Deploy { code, reads: vec![] });
        let contract = Address::of_contract(deploy.body().sender, deploy.body().nonce);
        run.cluster.submit(3, vec![deploy]);
        run.pass_slots(10).unwrap();
        let (method, value, tip) = ("run".into(), Amount(7), Amount::ZERO);
        let call = Call { contract, method, input: vec![], value, max_units: Units(9_000), tip };
        let call = run.clients.next(Action::Call(call));
        run.cluster.submit(3, vec![call]);
        assert!(run.fork_at(position, &[], 30).unwrap());
        run.pass_slots(6).unwrap();

        let (sender, landings) = mpsc::channel();
        for at in 0..7 {
            run.cluster.kill(at);
            run.cluster.cut_power(at);
            run.cluster.start(at).unwrap();
            let sender = sender.clone();
            run.cluster.replica(at).ledger().watch_landings(move |it| _ = sender.send(it));
        }
        assert_eq!(run.heal().unwrap().counts[Seen::Landing], 1, "{position:?}");
        let logs = Vec::from_iter(landings.try_iter().filter_map(|landing| landing.more_events));
        assert!(!logs.is_empty(), "{position:?}");
        for log in logs {
            let roots = (IN_RECEIPT..3_000).map(|n| f64::from(n).sqrt().to_le_bytes());
            assert!(log.from(0).map(|event| event.unwrap().data).eq(roots), "{position:?}");
        }
    }
}
