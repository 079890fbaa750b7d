//! Strangers of every kind, beside a treasury and machines that fail.

use marrowgate_sim::{Run, Seen, Setup, Stranger};
use marrowgate_types::{Amount, Units};

#[test]
fn a_reserved_dividend_is_paid_on_time_among_strangers_of_every_kind_and_power_cuts() {
    for seed in 0..6 {
        let mut setup = Setup::new(4, 0);
        (setup.workers, setup.members) = (4, 300);
        let params = &mut setup.params;
        (params.max_live, params.step_gap_blocks, params.block_units) = (3, 3, Units(1_000));
        params.block_time_ms = 100;
        let mut run = Run::new(setup.clone(), seed).unwrap();
        run.traffic_ms = None;
        run.meet(Stranger::IsReservedAgainst);
        run.pass_slots(5).unwrap();
        let dividend = run.clients.dividend(&setup, 7, Amount::ZERO);
        for round in 0..12 {
            Stranger::ALL.into_iter().for_each(|stranger| run.meet(stranger));
            if round == 3 {
                (0..4).for_each(|at| _ = run.cluster.submit(at, vec![dividend.clone()]));
            }
            run.pass_slots(1).unwrap();
            if round % 4 == seed % 4 {
                run.cluster.cut_power(round as usize % 4);
                run.cluster.start(round as usize % 4).unwrap();
            }
        }
        run.await_that("it is paid", |run| run.cluster.audit.counts[Seen::Dividend] == 1).unwrap();
        assert!(run.cluster.audit.open_calls() > 0, "the strangers' calls still wait");
        let counts = run.heal().unwrap().counts;
        assert!(counts[Seen::WaitedForPlace] > 0 && counts[Seen::Parked] > 500, "{counts:?}");
    }
}
