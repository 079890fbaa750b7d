//! Paying strangers against short calls and treasuries with default options. Waits are counted in
//! blocks, so a busy machine changes none.

use std::fmt::Write;

use marrowgate_client::Signer;
use marrowgate_client::api::{TransactionInfo, TxStatus};
use marrowgate_devnet::Plan;
use marrowgate_treasury::{Change, Member, Sender, Treasury, load};
use marrowgate_types::{
    Action, Address, Amount, Call, Hash, Height, Params, Transaction, TxId, Units,
};

use super::harness::*;
use crate::support::Network;

const SPIN: &str = r#"(func (export "x") (loop (br 0)))"#;
/// What the SDK declares of a method `x` that has no guard: it must fit a first run.
const CAP: &str = r#"(@custom "marrowgate.caps" "\00\00\00\00\00\00\00\00\01x")"#;

fn member(index: u32) -> Member {
    let address = Address(Hash::of(&index.to_le_bytes()).0);
    Member { id: format!("m{index}"), address, shares: 1 }
}

fn tipped(contract: Address, method: &str, max_units: u64, tip: u128) -> Action {
    let (value, tip, max_units) = (Amount::ZERO, Amount(tip), Units(max_units));
    Action::Call(Call { contract, method: method.into(), input: Vec::new(), value, max_units, tip })
}

fn span(info: &TransactionInfo) -> u64 {
    info.ended_height.unwrap().0 - info.started_height.unwrap().0 + 1
}

/// Someone with money, and no rights.
struct Stranger<'a> {
    net: &'a Network,
    signer: Signer,
}

impl<'a> Stranger<'a> {
    async fn new(net: &'a Network) -> Self {
        let signer = Signer::new(net.devnet.genesis().chain(), user(9));
        net.send(pay(signer.address(), 1_000_000_000_000)).await;
        Self { net, signer }
    }

    async fn send(&self, actions: impl IntoIterator<Item = Action>) -> Vec<Transaction> {
        let all = Vec::from_iter(actions.into_iter().map(|it| self.signer.sign(it).unwrap()));
        self.net.client.submit(&all).await.unwrap();
        all
    }

    /// Deploys contracts whose method `x` never ends.
    async fn spinners(&self, count: usize) -> Vec<Address> {
        let code = wat::parse_str(format!("(module {SPIN})")).unwrap();
        let deploys = self.send(vec![Action::Deploy { code, reads: Vec::new() }; count]).await;
        self.net.client.send_all(&deploys, CONFIRMED, drop).await.unwrap();
        let address = |it: &Transaction| Address::of_contract(it.body().sender, it.body().nonce);
        deploys.iter().map(address).collect()
    }

    /// Asks for more places than there are, with a high tip, and waits until it has `live`.
    async fn hold_places(&self, live: usize) {
        let spinners = self.spinners(510).await;
        self.send(spinners.into_iter().map(|it| tipped(it, "x", 10_000_000, 100))).await;
        let count = async || self.net.client.computations().await.unwrap().computations.len();
        until(async || (count().await == live).then_some(())).await;
    }
}

impl Network {
    /// A funded treasury that the library has made with the steward's key.
    async fn treasury(&self, members: u32) -> Treasury {
        let sender = Sender { client: &self.client, signer: &self.signer, wait: FINAL };
        let members = Vec::from_iter((1..=members).map(member));
        let treasury = marrowgate_treasury::create(sender, &members, |_, _| {}).await.unwrap();
        self.send(pay(treasury.fund, 100_000_000_000)).await;
        treasury
    }

    /// Runs a command that sends, and gives its transaction without waiting for a block.
    fn begun(&self, words: &str) -> TxId {
        serde_json::from_value(self.json(&format!("{words} --wait none"))["id"].take()).unwrap()
    }

    async fn info(&self, id: TxId) -> TransactionInfo {
        self.client.transaction(id).await.unwrap().unwrap()
    }

    async fn until_held(&self, id: TxId) -> TransactionInfo {
        until(async || Some(self.info(id).await).filter(|it| it.status != TxStatus::Pending)).await
    }

    async fn succeeded(&self, id: TxId) -> TransactionInfo {
        let info = self.client.wait(id, FINAL, |_| {}).await.unwrap();
        assert_eq!(info.status, TxStatus::Succeeded, "{info:?}");
        info
    }

    /// The blocks from the first that held a call to the one in which it began.
    async fn waited(&self, call: &TransactionInfo, since: Height) -> u64 {
        let started = call.started_height.unwrap();
        for height in since.0..started.0 {
            let outcomes = self.client.block_outcomes(Height(height)).await.unwrap().outcomes;
            if outcomes.iter().any(|outcome| outcome.id == call.id) {
                return started.0 - height;
            }
        }
        0
    }
}

#[tokio::test]
async fn a_short_calls_wait_is_bounded_by_what_came_before_it_whatever_comes_later() {
    let net = Network::start(&plan(4, 0));
    let (token, stranger) = (net.deploy_load().await, Stranger::new(&net).await);
    let (spinners, since) = (stranger.spinners(2_100).await, net.heights(0).1);
    let (before, later) = spinners.split_at(100);
    // It prepays as much as any of them, so only its age speaks for it.
    let own = net.sign(call(token, "count", Vec::new(), 2_000));
    let sign = |action| stranger.signer.sign(action).unwrap();
    let mut all = Vec::from_iter(before.iter().map(|&it| sign(tipped(it, "x", 2_000, 0))));
    all.push(own.clone());
    for (&line, tip) in later.iter().zip([0, 100].into_iter().cycle()) {
        all.extend([line, token].map(|it| sign(tipped(it, "x", 1_900, tip))));
    }
    net.client.submit(&all).await.unwrap();
    // Each block gives the oldest line a turn at least.
    let waited = net.waited(&net.succeeded(own.id()).await, since).await;
    assert!((1..=101).contains(&waited), "{waited}");
    assert_eq!(net.info(all[all.len() - 4].id()).await.status, TxStatus::Waiting);
}

#[tokio::test]
async fn a_reserved_payout_keeps_its_pace_whatever_a_stranger_pays_or_puts_in_its_line() {
    const MEMBERS: u32 = 20_000;
    let net = Network::start(&plan(4, 0));
    let stranger = Stranger::new(&net).await;
    stranger.hold_places(500).await;
    let fund = net.treasury(MEMBERS).await.fund;
    let since = net.heights(0).1;
    stranger.send(vec![tipped(fund, "propose", 2_000, 100); 3_000]).await;
    let paid = net.succeeded(net.begun(&format!("treasury grant {fund} 1 --id g1"))).await;
    assert!(net.waited(&paid, since).await <= 2);
    // The pace of 900 blocks for the 3 million units of 400,000 members.
    assert!((2..=2 + paid.units.0 * 900 / 3_000_000).contains(&span(&paid)), "{paid:?}");
    assert_eq!(net.client.account(member(MEMBERS).address).await.unwrap().balance.0, 1_000_000);
    net.json("audit --genesis genesis.json");
}

#[tokio::test]
async fn an_unreserved_payout_stays_ahead_of_later_calls_that_do_not_outbid_it() {
    const MEMBERS: u32 = 20_000;
    let net = Network::start(&plan(4, 0));
    let mut sheet = String::from("member,address,shares\n");
    (1..=MEMBERS).map(member).for_each(|it| writeln!(sheet, "{},{},1", it.id, it.address).unwrap());
    std::fs::write(net.dir.path().join("members.csv"), sheet).unwrap();
    let create =
        format!("treasury create members.csv --members {MEMBERS} --total-shares {MEMBERS}");
    let fund: Address = serde_json::from_value(net.json(&create)["treasury"].take()).unwrap();
    net.send(pay(fund, 100_000_000_000)).await;
    net.send(Action::Unreserve { contract: fund }).await;
    let stranger = Stranger::new(&net).await;
    let spinners = stranger.spinners(10).await;
    let payout = net.begun(&format!("treasury dividend {fund} 1000 --id q1"));
    net.until_held(payout).await;
    let tips = spinners.into_iter().zip([0, 1].into_iter().cycle());
    stranger.send(tips.map(|(it, tip)| tipped(it, "x", 100_000, tip))).await;
    let paid = net.succeeded(payout).await;
    // Their guaranteed steps take at most 250 units of a block's 10,000.
    assert!(span(&paid) <= 2 + paid.units.0 / 9_750, "{paid:?}");
}

#[tokio::test]
async fn a_call_that_a_rival_outbids_and_that_is_one_percent_short_is_saved_by_a_top_up() {
    let net = Network::start(&plan(4, 0));
    let (own, stranger) = (net.deploy_load().await, Stranger::new(&net).await);
    let work = load::write_keys(own, 40_000, 7);
    let needed = net.send(Action::Call(load::write_keys(net.deploy_load().await, 40_000, 7))).await;
    let spinner = stranger.spinners(1).await[0];
    net.until_held(stranger.send([tipped(spinner, "x", 1_000_000_000, 1)]).await[0].id()).await;
    let short = Call { max_units: Units(needed.units.0 * 99 / 100), ..work };
    let id = net.begin(Action::Call(short), TxStatus::Running).await.id;
    let units = 2 * needed.units.0;
    let raised = net.json(&format!("top-up {id} --units {units} --tip 0.000002"));
    let (since, ended) = (net.heights(0).0, net.succeeded(id).await);
    // On its guaranteed steps it would take 800 times as long.
    assert!(ended.ended_height.unwrap().0 <= since.0 + span(&needed) + 2, "{raised} {ended:?}");
}

#[tokio::test]
async fn short_calls_pass_one_that_waits_for_a_place_so_an_officer_cannot_block_his_removal() {
    // An amendment is long only where a first run is short.
    let params = Params { max_live: 4, block_units: Units(1_000), ..plan(4, 0).params };
    let net = Network::start(&Plan::new(4, 0, params));
    let (treasury, officer) = (net.treasury(3).await, Stranger::new(&net).await);
    let (fund, ann, cat) = (treasury.fund, net.signer.address(), officer.signer.address());
    net.json(&format!("treasury officers {fund} {ann} {cat} --threshold 1"));
    net.send(Action::Unreserve { contract: fund }).await;
    officer.hold_places(4).await;
    let add = |index| Change::Add(Member { id: format!("{index:064}"), ..member(index) });
    let junk = Vec::from_iter((10..42).map(add));
    let reader = marrowgate_treasury::Reader::new(&net.client, treasury);
    let junk = Action::Call(reader.bind(treasury.amend(&junk)).await.unwrap());
    let junk = officer.send([junk]).await[0].id();
    let held = net.until_held(junk).await;
    assert_eq!(held.status, TxStatus::Waiting, "{held:?}");
    net.json(&format!("treasury officers {fund} {ann} --threshold 1"));
    let shown = net.json(&format!("treasury show {fund}")).to_string();
    assert!(shown.contains(&ann.to_string()) && !shown.contains(&cat.to_string()), "{shown}");
    assert_eq!(net.info(junk).await.status, TxStatus::Waiting);
}

#[tokio::test]
async fn a_stranger_locks_only_what_its_author_allows_and_the_authority_ends_that() {
    let net = Network::start(&plan(4, 0));
    let stranger = Stranger::new(&net).await;
    let text = format!(r#"(module {SPIN} (func (export "long") (loop (br 0))) {CAP})"#);
    let deploy = Action::Deploy { code: wat::parse_str(text).unwrap(), reads: Vec::new() };
    let token = net.send(deploy).await.contract.unwrap();
    let sent = stranger.send(["x", "long"].map(|it| tipped(token, it, 1_000_000_000, 0))).await;
    let capped = net.client.wait(sent[0].id(), FINAL, |_| {}).await.unwrap();
    assert_eq!((span(&capped), capped.failure.unwrap().code.as_str()), (1, "over_cap"));
    let holder = sent[1].id();
    until(async || (net.info(holder).await.status == TxStatus::Running).then_some(())).await;
    let behind = net.begin(tipped(token, "x", 100, 0), TxStatus::Waiting).await.id;
    net.json(&format!("contract stop {token}"));
    assert_eq!(net.info(holder).await.failure.unwrap().code, "stopped");
    assert!(net.client.wait(behind, FINAL, |_| {}).await.unwrap().started_height.is_some());
}

#[tokio::test]
async fn a_line_moves_faster_than_four_fifths_of_the_rate_that_calls_run_at_without_one() {
    let net = Network::start(&plan(4, 0));
    let stranger = Stranger::new(&net).await;
    let contract = stranger.spinners(1).await[0];
    let send = async |count| stranger.send(vec![tipped(contract, "x", 250, 0); count]).await;
    let ended = async |height| {
        let outcomes = net.client.block_outcomes(Height(height)).await.unwrap().outcomes;
        outcomes.iter().filter(|it| it.status.has_ended()).count()
    };
    let first_block = async |calls: &[Transaction]| {
        net.client.wait(calls[0].id(), FINAL, |_| {}).await.unwrap().started_height.unwrap().0
    };
    // The block that holds a few too many runs as many as one can without a line.
    let probe = send(100).await;
    let clean = ended(first_block(&probe).await).await;
    assert!((20..100).contains(&clean), "{clean}");
    net.client.wait(probe[99].id(), FINAL, |_| {}).await.unwrap();
    let burst = send(3_000).await;
    let (first, last) = (first_block(&burst).await, burst[2_999].id());
    while !net.info(last).await.status.has_ended() {
        net.until_held(send(clean * 4 / 5).await[0].id()).await;
    }
    for height in first + 1..net.info(last).await.started_height.unwrap().0 {
        let ran = ended(height).await;
        assert!(ran > clean * 4 / 5, "{ran} in block {height}, and {clean} without a line");
    }
    until(async || net.client.lines().await.unwrap().lines.is_empty().then_some(())).await;
}
