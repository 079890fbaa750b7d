//! The figures on which `deploy/alerts.yml` pages an operator.

use marrowgate_types::{Address, Hash, Params, Units};

use crate::support::{Network, block_on, until};

#[test]
fn a_tally_that_gives_way_to_a_payout_is_not_counted_for_the_alerts() {
    let net = Network::launch(1, 0, |plan| {
        plan.params = Params { block_units: Units(500), max_live: 4, ..plan.params };
    });
    let row = |id: u32| format!("m{id},{},1\n", Address(Hash::of(&id.to_le_bytes()).0));
    let sheet = format!("member,address,shares\n{}", (0..10_000).map(row).collect::<String>());
    std::fs::write(net.dir.path().join("sheet.csv"), sheet).unwrap();
    let fund =
        net.json("treasury create sheet.csv --members 10000 --total-shares 10000")["treasury"]
            .as_str()
            .unwrap()
            .to_owned();
    net.json(&format!("transfer {fund} 10"));
    net.json(&format!("treasury ballot open {fund} --id agm Merge?"));
    net.json(&format!("treasury ballot close {fund} --id agm"));
    let gauges = |names: [&str; 3]| {
        let metrics = block_on(net.client(0).metrics()).unwrap();
        names.map(|name| {
            let start = format!("marrowgate_{name} ");
            metrics.lines().find_map(|it| it.strip_prefix(&start)?.parse::<u64>().ok()).unwrap()
        })
    };
    net.json(&format!("treasury dividend {fund} 10 --id q1 --wait none"));
    net.json(&format!("treasury ballot tally {fund} --id agm --wait none"));
    let urgent = until("the tally to go without steps", || {
        let [oldest, urgent @ ..] =
            gauges(["oldest_step_blocks", "urgent_step_blocks", "urgent_computations"]);
        (oldest > 8).then_some(urgent)
    });
    assert_eq!(urgent, [0, 1]);
}
