//! A producer that comes back under load takes no more of the others' lines than it can use.

use std::cell::Cell;
use std::rc::Rc;

use marrowgate_replica::{Message, Request};
use marrowgate_sim::{Processor, Setup};
use marrowgate_types::{Params, Units};

use crate::crowd::Crowd;

const RETURNER: usize = 3;
const PER_S: u64 = 1_000;

#[test]
fn a_returner_fetches_only_a_few_heavy_blocks_ahead_of_running_them_and_catches_up() {
    let params = Params { ordinary_units: Units(24_000_000), ..Params::default() };
    let mut crowd = Crowd::new(Setup { params, ..Setup::new(4, 0) }, 0);
    crowd.cluster.nodes[RETURNER].processor =
        Processor { cores: 2, unit_ns: 700, ..Processor::default() };
    crowd.offer(PER_S, 6);
    crowd.cluster.partition([RETURNER]);
    crowd.offer(PER_S, 32);
    let asked = Rc::new(Cell::new(0));
    let highest = asked.clone();
    crowd.cluster.tamper = Some(Box::new(move |from, _, message| {
        if let Message::Ask { request: Request::Batches { height, .. }, .. } = &message
            && from == RETURNER
        {
            highest.set(highest.get().max(height.0));
        }
        Some(message)
    }));
    crowd.cluster.partition([]);
    let confirmed = |crowd: &Crowd, at| crowd.cluster.view(at).confirmed.block.height.0;
    for _ in (0..100).take_while(|_| asked.get() == 0) {
        crowd.cluster.run_ms(100).unwrap();
    }
    crowd.offer(PER_S, 1);
    let (own, latest) = (confirmed(&crowd, RETURNER), confirmed(&crowd, 0));
    assert!(own + 10 < latest && asked.get() <= own + 5, "{own}, {}, {latest}", asked.get());
    crowd.offer(PER_S, 14);
    assert!(confirmed(&crowd, RETURNER) + 1 >= confirmed(&crowd, 0));
}
