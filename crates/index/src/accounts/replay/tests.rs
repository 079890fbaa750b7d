//! The index by account, fed with the lines of made-up transfers, so that no chain has to run.

use std::cell::Cell;
use std::collections::VecDeque;

use marrowgate_api::{AccountEntry, Change, Reason};
use marrowgate_disk::{Disk, FsDisk};
use marrowgate_ledger::{Entry, Kind, Payments, Receipt, Status, TokenPayments};
use marrowgate_types::{Address, Amount, Nonce, Params, Rules, Tokens, TxId, Units};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::accounts::lines::{Effect, Lines, Short};
use crate::accounts::page::{EntryPosition, MOST_ENTRIES, Page, Side};

const ACCOUNTS: f64 = 400_000.0;
const SENDER: u32 = 7;

struct Rig {
    folder: tempfile::TempDir,
    replayer: Replayer,
    block_size: usize,
    /// The latest transfers of some accounts, from the busiest to the idlest.
    expected: BTreeMap<u32, VecDeque<(TxId, Change)>>,
}

fn account(rank: u32) -> Address {
    Address(Hash::of(&rank.to_le_bytes()).0)
}

fn open(folder: &tempfile::TempDir) -> Replayer {
    let genesis = Genesis {
        name: "lines".into(),
        time: Timestamp(0),
        params: Params::default(),
        fee_account: account(0),
        producers: Vec::new(),
        allocations: Vec::new(),
        rules: Some(Rules::CURRENT),
    };
    Replayer::open(&Folder(folder.path().into()), &genesis).unwrap()
}

type Transfer = (TxId, u32, u32, Amount);

/// A block's transfers. The account of rank n is 1/n as busy as the first.
fn transfers(height: Height, count: usize) -> Vec<Transfer> {
    let mut rng = ChaCha8Rng::seed_from_u64(height.0);
    let all = std::iter::repeat_with(|| {
        let [from, to] = [(); 2].map(|()| ACCOUNTS.powf(rng.random()) as u32);
        (TxId(rng.random()), from, to, Amount(rng.random_range(1..1 << 32)))
    });
    all.filter(|it| it.1 != it.2).take(count).collect()
}

fn lines(transfers: Vec<Transfer>) -> Lines {
    let line = |(id, from, to, amount)| {
        let effect = Effect::Transfer { from: None, to: account(to), amount: Short(amount) };
        Line::Ended { id, payer: account(from), fee: Short(Amount(43)), effect, memo: None }
    };
    (Timestamp(1), transfers.into_iter().map(line).collect())
}

impl Rig {
    fn new(block_size: usize) -> Self {
        let folder = tempfile::tempdir().unwrap();
        let watched =
            (0..100).map(|it| (ACCOUNTS.powf(f64::from(it) / 100.0) as u32, VecDeque::new()));
        Self { replayer: open(&folder), folder, block_size, expected: watched.collect() }
    }

    fn block(&mut self) {
        self.replayer.tip.height = self.replayer.tip.height.next();
        let transfers = transfers(self.replayer.tip.height, self.block_size);
        for &(id, from, to, amount) in &transfers {
            for (rank, change) in [(from, Change::Out(amount)), (to, Change::In(amount))] {
                if let Some(latest) = self.expected.get_mut(&rank) {
                    latest.push_back((id, change));
                    latest.drain(..latest.len().saturating_sub(100));
                }
            }
        }
        let (time, lines) = lines(transfers);
        self.note(time, &lines);
    }

    fn note(&mut self, time: Timestamp, lines: &[Line]) {
        self.replayer.note_lines(time, lines, keys_of(lines)).unwrap();
        self.replayer.checked = Some(self.replayer.tip.height);
    }

    /// Enters a block with one call of `SENDER`, which lands so.
    fn land(&mut self, landing: Landing) {
        let (id, effect) = (landing.call, Effect::Call { contract: landing.contract });
        self.replayer.landings.lock().push(landing);
        let receipt = Receipt {
            id,
            sender: account(SENDER),
            nonce: Nonce(0),
            entry: Entry::Included,
            status: Status::Succeeded,
            units: Units(0),
            fee: Amount::ZERO,
            sponsored: false,
            kind: Kind::Transfer,
        };
        let (payer, fee, height) = (receipt.sender, Short(receipt.fee), self.replayer.tip.height);
        self.replayer.tip.height = height.next();
        let outcome = Outcome { receipts: vec![receipt], repeats: Vec::new() };
        self.replayer.note_payments(height.next(), &outcome).unwrap();
        self.note(Timestamp(1), &[Line::Ended { id, payer, fee, effect, memo: None }]);
    }

    /// An account's latest 100 transfers, and how many pages they took.
    fn latest(&self, rank: u32) -> (Vec<(TxId, Change)>, usize) {
        let (statements, address) = (self.replayer.statements().unwrap(), account(rank));
        let (mut found, mut before, mut pages) = (Vec::new(), Some(EntryPosition::END), 0);
        while let Some(end) = before.filter(|_| found.len() < 100) {
            let (limit, read) = (100 - found.len(), Cell::new(0));
            let recall = |height| {
                assert!(height < statements.lines_from && read.replace(read.get() + 1) < 64);
                Ok(lines(transfers(height, self.block_size)))
            };
            let Page { entries, more, earlier, .. } =
                statements.page_with(&recall, address, Side::Before(end), limit).unwrap();
            assert!(!more);
            let entries = entries.iter().filter(|it| it.reason == Reason::Transfer);
            found.splice(..0, entries.map(|it| (it.transaction.unwrap(), it.amount)));
            (before, pages) = (earlier, pages + 1);
        }
        (found, pages)
    }

    /// Gives how long each watched account's page took, the quickest first.
    fn check(&self) -> Vec<Duration> {
        let times = self.expected.iter().map(|(&rank, expected)| {
            let start = Instant::now();
            let ((found, _), time) = (self.latest(rank), start.elapsed());
            assert_eq!(*expected, found, "the account of rank {rank}");
            time
        });
        times.sorted().collect()
    }

    fn disk(&self, part: &str) -> FsDisk {
        FsDisk::new(self.folder.path().join(part)).unwrap()
    }
}

#[test]
fn one_page_has_the_latest_100_however_many_blocks_they_are_in_and_a_restart_keeps_what_was_saved()
{
    let mut rig = Rig::new(150);
    (0..300).for_each(|_| rig.block());
    rig.replayer.save().unwrap();
    let expected = rig.expected.clone();
    (0..20).for_each(|_| rig.block());
    rig.check();

    drop(rig.replayer);
    let mut rig = Rig { replayer: open(&rig.folder), expected, ..rig };
    rig.replayer.checked = Some(rig.replayer.tip.height);
    rig.check();
    (0..30).for_each(|_| rig.block());
    rig.check();
    assert!(rig.expected.keys().all(|&rank| rig.latest(rank).1 == 1));
}

#[test]
fn lines_that_no_longer_fit_are_deleted_and_then_come_from_a_bounded_number_of_blocks() {
    let mut rig = Rig::new(150);
    (rig.replayer.lines.kept_bytes, rig.replayer.lines.file_blocks) = (2 << 20, 50);
    for _ in 0..16 {
        (0..50).for_each(|_| rig.block());
        rig.replayer.save().unwrap();
    }
    assert_eq!(rig.disk("lines").list().unwrap().len(), 2);
    rig.check();
    assert!(rig.expected.keys().any(|&rank| rig.latest(rank).1 == 2));
}

#[test]
fn the_lines_of_blocks_that_were_given_up_are_never_deleted() {
    let mut rig = Rig::new(150);
    let lines = &mut rig.replayer.lines;
    (lines.kept_bytes, lines.file_blocks, lines.given_up) = (2 << 20, 50, (60..=70).into());
    for _ in 0..8 {
        (0..50).for_each(|_| rig.block());
        rig.replayer.save().unwrap();
    }
    let kept = [51, 301, 351].map(|first| format!("from-{first:012}"));
    assert_eq!(rig.disk("lines").list().unwrap(), kept);
    assert_eq!(rig.replayer.lines.kept_from(), Some(Height(301)));
}

#[test]
#[ignore = "a measurement, which writes 120 MB for each of $MILLIONS of transfers"]
fn time_the_latest_100_entries() {
    let millions: usize = std::env::var("MILLIONS").map_or(1, |it| it.parse().unwrap());
    let (mut rig, start) = (Rig::new(4_000), Instant::now());
    (0..millions * 250).for_each(|_| rig.block());
    println!("made and indexed in {:?}", start.elapsed());
    rig.replayer.lines.save(rig.replayer.tip.height).unwrap();
    for is_cold in [true, false, true, false, true, false] {
        for part in ["lines", "index", "state"].into_iter().filter(|_| is_cold) {
            let (disk, mut bytes) = (rig.disk(part), 0);
            for file in disk.list().unwrap().iter().filter_map(|it| disk.find(it).unwrap()) {
                file.forget(0..file.size().unwrap());
                bytes += file.size().unwrap();
            }
            print!("{part}: {bytes} bytes. ");
        }
        let times = rig.check();
        println!("cold: {is_cold}, median {:?}, worst {:?}", times[times.len() / 2], times.last());
    }
}

/// Enters a call that pays `count` accounts, among them its own sender, and checks some of their rows.
fn pay_out(count: u32) {
    let (mut rig, call) = (Rig::new(0), TxId([1; 32]));
    let (sender, contract, value) = (account(SENDER), account(u32::MAX), Amount(5));
    let credits = (1..=count).map(|rank| (account(rank), Amount(rank.into()))).sorted().collect();
    let (payments, more_events) = Default::default();
    rig.land(Landing {
        call,
        contract,
        value,
        credits,
        payments,
        attached: None,
        tokens: Vec::new(),
        more_events,
    });

    let statements = rig.replayer.statements().unwrap();
    let first = |address| page(&statements, address, Side::From(EntryPosition::default())).unwrap();
    let row = |address| {
        Vec::from_iter(
            first(address).entries.iter().map(|it| (it.reason, it.amount, it.counterparty)),
        )
    };
    for stranger in [account(count + 1), Address([0; 32]), Address([0xff; 32])] {
        assert!(row(stranger).is_empty());
    }
    assert!(page(&statements, sender, Side::From(first(sender).next)).unwrap().entries.is_empty());
    let paid = |rank: u32| (Reason::Payment, Change::In(Amount(rank.into())), Some(contract));
    for rank in 8..=count.min(200_000) {
        assert_eq!(row(account(rank)), [paid(rank)]);
    }
    assert_eq!(row(sender), [(Reason::Value, Change::Out(value), Some(contract)), paid(SENDER)]);
    let total = Amount((1..=u128::from(count)).sum());
    let own = [
        (Reason::Value, Change::In(value), Some(sender)),
        (Reason::Payment, Change::Out(total), None),
    ];
    assert_eq!(row(contract), own);
}

#[test]
fn a_payout_in_a_token_shows_in_that_history_alone() {
    for count in [20, payouts::LARGE_CREDITS as u32] {
        let (mut rig, call, contract) = (Rig::new(0), TxId([1; 32]), account(u32::MAX));
        let credits = (1..=count).map(|rank| (account(rank), Amount(2))).sorted().collect();
        let (minted, burned) = (Amount(u128::from(2 * count) - 1), Amount(4));
        let tokens = vec![TokenPayments {
            token: contract,
            payer: contract,
            credits,
            by_call: Vec::new(),
            minted,
            burned,
        }];
        let attached = Some(Tokens { token: contract, amount: Amount(5) });
        let (credits, (value, payments, more_events)) =
            ([(account(9), Amount(3))].into_iter().collect(), Default::default());
        rig.land(Landing {
            call,
            contract,
            value,
            credits,
            payments,
            attached,
            tokens,
            more_events,
        });

        let statements = rig.replayer.statements().unwrap();
        let row = |token, address| {
            let entries = page(&statements, Holding { address, token }, Side::From(<_>::default()))
                .unwrap()
                .entries;
            Vec::from_iter(entries.iter().map(|it| (it.reason, it.amount)))
        };
        let paid = |amount| (Reason::Payment, Change::In(Amount(amount)));
        assert_eq!(
            [None, Some(contract), Some(account(1))].map(|it| row(it, account(9))),
            [vec![paid(3)], vec![paid(2)], vec![]]
        );
        assert_eq!(
            row(Some(contract), account(SENDER)),
            [(Reason::Value, Change::Out(Amount(5))), paid(2)]
        );
        let own = [
            (Reason::Value, Change::In(Amount(5))),
            (Reason::Minted, Change::In(minted)),
            (Reason::Burned, Change::Out(burned)),
            (Reason::Payment, Change::Out(minted + Amount(1))),
        ];
        assert_eq!(row(Some(contract), contract), own);
    }
}

fn page(
    statements: &Statements,
    address: impl Into<Holding>,
    side: Side,
) -> Result<Page, IndexError> {
    statements.page_with(&|_| panic!("its lines are kept"), address, side, 1_000)
}

/// The pages from `side` on, until the last or until one is refused.
fn pages(statements: &Statements, address: Address, side: Side) -> Vec<Result<Page, IndexError>> {
    let follow = |last: &Result<Page, _>| {
        let last = last.as_ref().ok()?;
        let (next, earlier) = (last.more.then_some(last.next), last.earlier);
        let as_a_client = |it: EntryPosition| it.to_string().parse().unwrap();
        let side =
            next.map(as_a_client).map(Side::From).or(earlier.map(as_a_client).map(Side::Before));
        Some(page(statements, address, side?))
    };
    std::iter::successors(Some(page(statements, address, side)), follow).collect()
}

/// Enters a call in which the account of rank 0 is a callee, and pays these amounts.
fn pay_as_callee(rig: &mut Rig, amounts: std::ops::Range<u32>) {
    let (call, contract) = (TxId(account(amounts.start).0), account(u32::MAX));
    let credits = amounts.map(|it| (account(it), Amount(it.into()))).collect();
    let payments = vec![Payments { payer: account(0), credits, memo: Some("m".repeat(32)) }];
    let (value, credits, more_events) = Default::default();
    rig.land(Landing {
        call,
        contract,
        value,
        credits,
        payments,
        attached: None,
        tokens: Vec::new(),
        more_events,
    });
}

fn amounts<'a>(pages: impl Iterator<Item = &'a Page>) -> Vec<u128> {
    pages.flat_map(|it| &it.entries).map(|it| it.amount.size().0).collect()
}

#[test]
fn pages_are_bounded_both_ways_and_split_only_a_transaction_that_fills_more_than_one() {
    let (mut rig, most) = (Rig::new(0), MOST_ENTRIES as u32);
    let counts = [3, most - 3, 1, most, 5 * most + 7, 2, most - 1, most + 1, 2 * most];
    let end = counts.into_iter().fold(1, |first, count| {
        pay_as_callee(&mut rig, first..first + count);
        first + count
    });
    let statements = rig.replayer.statements().unwrap();
    for side in [Side::From(EntryPosition::default()), Side::Before(EntryPosition::END)] {
        let mut pages = Vec::from_iter(pages(&statements, account(0), side).into_iter().flatten());
        pages.sort_by_key(|it| it.next);
        assert_eq!(amounts(pages.iter()), Vec::from_iter(1..end.into()));
        assert!(pages.iter().all(|it| (1..=MOST_ENTRIES).contains(&it.entries.len())));
        for (height, count) in (1..).map(Height).zip(counts) {
            let is_of_it = |entry: &AccountEntry| entry.height == height;
            let spread = pages.iter().filter(|it| it.entries.iter().any(is_of_it)).count();
            assert_eq!(spread > 1, count > most);
        }
    }
}

#[test]
fn no_history_passes_over_unknown_blocks_from_either_side() {
    let mut rig = Rig::new(0);
    (1..=9).for_each(|amount| pay_as_callee(&mut rig, amount..amount + 1));
    rig.replayer.flaws.entries.insert(4..=6);
    let statements = rig.replayer.statements().unwrap();
    let listed = |side| {
        let pages = pages(&statements, account(0), side);
        let is_refused = matches!(pages.last(), Some(Err(IndexError::Unlisted { .. })));
        (amounts(pages.iter().flatten()), is_refused)
    };
    let at = |height| EntryPosition(crate::accounts::flaws::start_of(height), 0);
    assert_eq!(listed(Side::From(EntryPosition::default())), (vec![1, 2, 3], true));
    assert_eq!(listed(Side::From(at(6))), (vec![], true));
    assert_eq!(listed(Side::From(at(7))), (vec![7, 8, 9], false));
    assert_eq!(listed(Side::Before(EntryPosition::END)), (vec![7, 8, 9], true));
    assert_eq!(listed(Side::Before(at(5))), (vec![], true));
    assert_eq!(listed(Side::Before(at(4))), (vec![1, 2, 3], false));
}

#[test]
fn a_payout_that_is_entered_in_slices_has_every_row_whole() {
    pay_out(payouts::LARGE_CREDITS as u32 - 1);
}

#[test]
fn so_has_a_large_payout_whose_last_group_holds_one_credit() {
    pay_out(128 * 1_000 + 1);
}

#[test]
#[ignore = "a measurement, of a payout to $MILLIONS of accounts"]
fn weigh_a_payout() {
    pay_out(std::env::var("MILLIONS").map_or(1, |it| it.parse().unwrap()) * 1_000_000);
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    println!("{}", status.lines().find(|it| it.starts_with("VmHWM")).unwrap());
}
