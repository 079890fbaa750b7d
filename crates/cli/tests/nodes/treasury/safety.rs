//! What the commands refuse, foresee and put right.

use marrowgate_treasury::{NOBODY, Treasury};
use marrowgate_types::SecretKey;

use super::*;

fn parts(office: &Office, treasury: Address) -> Treasury {
    block_on(Reader::open(&office.network.client(0), treasury)).unwrap().treasury()
}

fn tip_of(office: &Office, call: TxId) -> Value {
    office.until(call, "running");
    office.run("ann", &format!("status {call}"))["progress"]["tip"].take()
}

#[test]
fn a_dry_run_names_what_stops_the_real_one_which_then_sends_nothing() {
    let office = Office::open();
    let treasury = office.create(&members(2_000));
    let [ann, poor] = ["ann", "member"].map(|key| office.address(key));
    office.run("ann", &format!("treasury officers {treasury} {ann} {poor} --threshold 1"));
    office.run("ann", &format!("treasury withdraw {treasury} {ann} 1 --id Paid"));
    office.run("ann", &format!("treasury ballot open {treasury} --id agm Merge?"));
    let before = office.balance(ann);
    for verb in ["dividend", "grant"] {
        for (key, rest, cause) in [
            ("ann", "0.1 --id a --max-units 9000", "is too few"),
            ("member", "0.1 --id a", "too few coins"),
            ("bob", "0.1 --id a", "only an officer"),
            ("ann", "0.1 --id Paid", "already paid"),
            ("ann", "0.1 --id paid", "give its id exactly"),
            ("ann", "1000 --id a", "holds too little"),
        ] {
            for dry in ["--dry-run", ""] {
                office.refuses(key, &format!("treasury {verb} {treasury} {rest} {dry}"), cause);
            }
        }
    }
    let tally = format!("treasury ballot tally {treasury} --id agm --dry-run");
    office.refuses("ann", &tally, "still open");
    assert_eq!(office.balance(ann), before, "something was sent");

    let grant = format!("treasury grant {treasury} 0.1 --id fees");
    let planned = office.run("ann", &format!("{grant} --dry-run"));
    assert_eq!((&planned["obstacles"], &planned["paid"]), (&json!([]), &json!("200000000")));
    assert_eq!(office.run("ann", &grant)["paid"], planned["paid"]);
    office.refuses("ann", &format!("{grant} --dry-run"), "was already paid");
    office.run("ann", &format!("treasury ballot close {treasury} --id agm"));
    assert_eq!(office.run("ann", &tally)["obstacles"], json!([]));
}

#[test]
fn the_officers_stop_a_payout_that_is_not_theirs_and_its_sender_can_top_it_up() {
    let (office, treasury) = slow_office(1);
    let [ann, bob, cat] = ["ann", "bob", "member"].map(|key| office.address(key));
    office.run("ann", &format!("transfer {cat} 100"));
    let payout = office.start("ann", &format!("treasury dividend {treasury} 10 --id q1"));
    assert_eq!(tip_of(&office, payout), "1", "later calls with no tip would pass it");

    let prepaid = || office.run("ann", &format!("status {payout}"))["progress"]["max_units"].take();
    let units = prepaid().as_u64().unwrap();
    office.refuses("bob", &format!("top-up {payout} --units 1"), &format!("use the key of {ann}"));
    office.refuses("ann", &format!("top-up {payout} --tip 0"), "cannot be lowered");
    for (asked, total) in [(500, units + 500), (2 * units, 2 * units), (2 * units, 2 * units)] {
        office.run("ann", &format!("top-up {payout} --units {asked} --tip 0.000003"));
        assert_eq!((prepaid(), tip_of(&office, payout)), (json!(total), json!("3")));
    }

    let behind = office.start("ann", &format!("treasury withdraw {treasury} {bob} 1 --id w"));
    office.until(behind, "waiting");
    let totals = [(); 2]
        .map(|()| office.run("ann", &format!("top-up {behind} --units 500"))["max_units"].take());
    assert_eq!(totals, [2_500, 3_000]);

    office.prove("member");
    office.run("ann", &format!("treasury officers {treasury} {bob} {cat} --threshold 2"));
    let stop = format!("treasury stop {treasury}");
    office.refuses("ann", &stop, "authority");
    assert_eq!(
        ["bob", "bob", "member"].map(|key| office.run(key, &stop)["stopped"].take()),
        [false, false, true]
    );
    office.assert_nothing_is_paid(treasury);
    office.refuses("bob", &stop, "no such call is running");
}

#[test]
fn an_approval_that_may_turn_out_to_be_the_last_has_a_payouts_tip_and_units() {
    let (office, treasury) = slow_office(1);
    let [ann, bob] = ["ann", "bob"].map(|key| office.address(key));
    office.run("ann", &format!("treasury officers {treasury} {ann} {bob} --threshold 2"));
    let dividend = format!("treasury dividend {treasury} 10 --id q1");
    for dry in ["--dry-run", ""] {
        office.refuses("ann", &format!("{dividend} --max-units 20000 {dry}"), "is too few");
    }
    let first = office.run("ann", &dividend);
    let id = serde_json::from_value(first["id"].clone()).unwrap();
    let signed = block_on(office.network.client(0).signed_transaction(id)).unwrap().unwrap();
    let Action::Call(call) = signed.transaction.into_parts().0.action else { panic!("no call") };
    assert_eq!((&first["decision"], call.tip), (&json!("pending"), Amount(1)));
}

#[test]
fn only_the_steward_reserves_and_a_tally_never_outbids_its_own_payout() {
    let office = Office::on(Network::launch(1, 0, |plan| {
        plan.params = Params { block_units: Units(250), max_live: 4, ..plan.params };
    }));
    office.write_sheet(&members(20_000));
    assert_eq!(office.run("ann", "treasury create sheet.csv")["reserved"], true);
    let created = office.run("bob", "treasury create sheet.csv");
    let treasury: Address = created["treasury"].as_str().unwrap().parse().unwrap();
    let is_reserved = || office.run("bob", &format!("treasury show {treasury}"))["reserved"].take();
    assert_eq!([&created["reserved"], &is_reserved()], [false; 2]);

    office.run("ann", &format!("transfer {treasury} 10"));
    let ballot = |verb| format!("treasury ballot {verb} {treasury} --id agm");
    office.run("bob", &format!("{} Merge?", ballot("open")));
    office.run("bob", &ballot("close"));
    let payout = office.start("bob", &format!("treasury dividend {treasury} 10 --id q1"));
    assert_eq!(tip_of(&office, payout), "1");
    assert_eq!(tip_of(&office, office.start("bob", &ballot("tally"))), "0");

    let reserve = created["reserve_command"].as_str().unwrap().strip_prefix("marrowgate ").unwrap();
    office.refuses("bob", reserve, "only the chain's steward");
    office.run("ann", reserve);
    assert_eq!(is_reserved(), true);
    office.run("ann", &format!("contract unreserve {treasury}"));
    assert_eq!(is_reserved(), false);
}

#[test]
fn money_is_kept_from_where_it_could_never_leave_and_recovered_if_it_gets_there() {
    let office = Office::open();
    let (treasury, other) = (office.create(&members(3)), office.create(&members(3)));
    let (Treasury { register, ballots, .. }, [ann, bob]) =
        (parts(&office, treasury), ["ann", "bob"].map(|key| office.address(key)));
    for to in [NOBODY, register, ballots, parts(&office, other).register] {
        office.refuses("ann", &format!("treasury withdraw {treasury} {to} 1"), "stranded");
        office.refuses("ann", &format!("treasury move {treasury} m00000 {to}"), "stranded");
    }
    for officer in [NOBODY, treasury, register, ballots] {
        office.refuses(
            "ann",
            &format!("treasury officers {treasury} {officer} --threshold 1"),
            "be an officer",
        );
    }

    office.run("ann", &format!("treasury officers {treasury} {ann} {bob} --threshold 2"));
    office.refuses("ann", &format!("treasury recover {treasury}"), "hold nothing");
    let mistakes = [(register, 5), (ballots, 70)]
        .map(|(to, amount)| office.network.sign(Action::Transfer { to, amount: Amount(amount) }));
    block_on(office.network.client(0).send_all(&mistakes, Wait::FINAL, drop)).unwrap();
    assert_eq!(office.run("ann", &format!("treasury show {treasury}"))["stranded"], "75");
    let proposal = office.run("ann", &format!("treasury recover {treasury}"))["proposal"].take();
    let approve = format!("treasury approve {treasury} {}", proposal.as_str().unwrap());
    assert_eq!(office.run("bob", &approve)["recovered"], "75");
    assert_eq!([register, ballots, treasury].map(|it| office.balance(it).0), [0, 0, 1_000_000_075]);
}

#[test]
fn a_withdrawal_with_no_id_is_not_repeated_while_its_outcome_is_unknown() {
    let (office, treasury) = slow_office(1);
    let payee = SecretKey::from_seed([7; 32]).address();
    let payout = office.start("ann", &format!("treasury dividend {treasury} 10 --id q1"));
    office.until(payout, "running");
    let withdraw = format!("treasury withdraw {treasury} {payee} 2");
    office.refuses("ann", &format!("{withdraw} --timeout 1s"), "unknown");
    office.refuses("ann", &withdraw, "the same payment is unresolved");
    let lines = block_on(office.network.client(0).at(Level::Confirmed).lines()).unwrap().lines;
    assert_eq!(lines[0].length, 1);

    // The waiting one lapses, for good, so it can now be made anew.
    office.run("ann", &format!("treasury stop {treasury}"));
    support::until("the lapse", || {
        block_on(office.network.client(0).lines()).unwrap().lines.is_empty().then_some(())
    });
    assert_eq!(office.run("ann", &withdraw)["decision"], "done");
    assert_eq!(office.balance(payee), Amount(2_000_000));
}
