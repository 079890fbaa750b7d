//! A treasury on the real ledger, with no consensus.

#[path = "released_import.rs"]
#[allow(dead_code, reason = "the model uses the rest")]
mod released_import;

use std::convert::Infallible;

use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_ledger::sandbox::Sandbox;
use marrowgate_ledger::{Receipt, Status};
use marrowgate_state::Store;
use marrowgate_treasury::sheet::SheetErrors;
use marrowgate_treasury::{
    Basis, BatchPlan, Change, Chunk, Decision, ImportPlan, LastVote, ListPlan, ListRow, Listed,
    Member, Officers, Order, Page, Payee, Question, Register, RegisterAction, StatementLine,
    Summary, Treasury, Who, units,
};
use marrowgate_treasury_types::{leaf_of, parent_of};
use marrowgate_types::{Action, Address, Amount, Call, Hash, Params, Rules, TxId, encode};

pub(crate) use self::released_import::Import;

/// The deployer and first officer, and two more who may become officers.
pub(crate) const ANN: Address = Address([0xa0; 32]);
pub(crate) const BOB: Address = Address([0xb0; 32]);
pub(crate) const CAT: Address = Address([0xc0; 32]);
pub(crate) const STRANGER: Address = Address([0xd0; 32]);
/// Three keys that a member has in turn.
pub(crate) const OLD: Address = Address([0x11; 32]);
pub(crate) const NEW: Address = Address([0x12; 32]);
pub(crate) const NEWER: Address = Address([0x13; 32]);
/// What each of those, and the fund, holds at the start.
pub(crate) const WEALTH: Amount = Amount(10u128.pow(36));

/// Members with ids of `id_bytes` and shares from 0 to about 2^63, most of them small.
pub(crate) fn members(count: u64, id_bytes: usize) -> Vec<Member> {
    let member = |index: u64| {
        let random = u64::from_le_bytes(*Hash::of(&encode(&index)).0.first_chunk().unwrap());
        let shares = (random >> (1 + random % 63)) + u64::from(index == 0);
        Member { id: format!("m{index:0>0$}", id_bytes - 1), address: Sandbox::user(index), shares }
    };
    (0..count).map(member).collect()
}

pub(crate) fn member(id: &str, address: Address, shares: u64) -> Member {
    Member { id: id.into(), address, shares }
}

pub(crate) fn rename(id: &str, new_id: &str) -> Change {
    Change::Rename { id: id.into(), new_id: new_id.into() }
}

pub(crate) fn rekey(id: &str, address: Address) -> Change {
    Change::Move { id: id.into(), address }
}

pub(crate) fn correct(id: &str, address: Address) -> Change {
    Change::Correct { id: id.into(), address }
}

pub(crate) fn lose(id: &str, address: Address) -> Change {
    Change::Lose { id: id.into(), address }
}

/// A list of ids, each with its amount, what is withheld and retained, and a note.
pub(crate) fn listed<'a>(rows: impl IntoIterator<Item = (&'a str, [u128; 3], &'a str)>) -> Listed {
    let mut listed = Listed::default();
    for (line, (id, money, note)) in (2..).zip(rows) {
        let ([amount, withheld, retained], note) = (money.map(Amount), note.as_bytes());
        listed.push(
            line,
            id,
            ListRow { address: ANN, amount, withheld, retained, note, by_bank: false },
        );
    }
    listed
}

#[derive(Clone)]
pub(crate) struct Chain {
    pub(crate) sandbox: Sandbox,
    pub(crate) treasury: Treasury,
}

impl Chain {
    /// A funded treasury with no members, whose only officer is [`ANN`].
    pub(crate) fn empty() -> Self {
        let mut chain = Self::deployed();
        for call in chain.treasury.init(&Officers::sole(ANN)) {
            chain.run::<()>(ANN, call);
        }
        chain
    }

    /// The same before `init`.
    pub(crate) fn deployed() -> Self {
        Self::deployed_on(Sandbox::new())
    }

    pub(crate) fn deployed_on(mut sandbox: Sandbox) -> Self {
        [ANN, BOB, CAT, STRANGER].into_iter().for_each(|who| sandbox.fund(who, WEALTH));
        let Ok(treasury) = Treasury::deploy_under(sandbox.rules(), |action| {
            Ok::<_, Infallible>(deploy(&mut sandbox, action))
        });
        sandbox.fund(treasury.fund, WEALTH);
        Self { sandbox, treasury }
    }

    pub(crate) fn with(members: &[Member]) -> Self {
        let mut chain = Self::empty();
        chain.import(&ImportPlan::first(members).unwrap());
        chain
    }

    /// Makes [`ANN`], [`BOB`] and [`CAT`] the officers.
    pub(crate) fn with_officers(mut self, threshold: u8) -> Self {
        let officers = Officers { addresses: vec![ANN, BOB, CAT], threshold };
        self.done::<Summary>(ANN, self.treasury.set_officers(&officers));
        self
    }

    /// An approval on the present basis, as the commands of the release that runs send it. A view
    /// here already runs a module of rules 4 or later.
    pub(crate) fn bound(&self, approval: Call) -> Call {
        let basis: Basis = self.view(approval.contract, "basis", ());
        let revocations = match self.sandbox.rules() {
            rules if rules >= Rules::FOURTH => basis.revocations,
            Rules::THIRD => (basis.revocations - Basis::FIRST.revocations).max(1),
            _ => 0,
        };
        marrowgate_treasury::on(approval, Basis { revocations, ..basis })
    }

    /// A vote as the second and third releases sent it.
    pub(crate) fn dated_vote(&self, ballot: &str, choice: u8, cast_ms: u64) -> Call {
        let (method, input) = ("cast".into(), encode(&(ballot, choice, cast_ms)));
        Call { method, input, ..self.treasury.vote(ballot, choice) }
    }

    /// A vote of `key` that names the one that stands.
    pub(crate) fn next_vote(&self, key: Address, ballot: &str, choice: u8) -> Call {
        let last: Option<LastVote> =
            self.view(self.treasury.ballots, "last_vote", (ballot, Who::Address(key)));
        self.treasury.cast_vote(ballot, choice, &Vec::from_iter(last.map(|it| it.nonce)))
    }

    /// Votes, or changes a vote.
    #[track_caller]
    pub(crate) fn vote(&mut self, key: Address, ballot: &str, choice: u8) {
        self.run::<()>(key, self.next_vote(key, ballot, choice));
    }

    #[track_caller]
    pub(crate) fn amend(&mut self, changes: &[Change]) {
        self.done::<Summary>(ANN, self.treasury.amend(changes));
    }

    /// Asserts that a call which has been sent fails, with a message that holds `words`.
    #[track_caller]
    pub(crate) fn fails(&mut self, id: TxId, words: &str) -> Receipt {
        let receipt = self.sandbox.wait(id);
        let message = receipt.failure().expect("the call should fail").to_string();
        assert!(message.contains(words), "{message}");
        receipt
    }

    /// The id and amount of each dividend in a member's statement.
    pub(crate) fn statement(&self, who: Who) -> Vec<(String, u128)> {
        let lines: Vec<StatementLine> = self.view(self.treasury.fund, "statement", (who, 0u32));
        lines.into_iter().filter_map(|it| Some((it.dividend.order.id, it.row?.amount.0))).collect()
    }

    /// The plan of a list, by the present register.
    pub(crate) fn list<'a>(
        &self,
        id: &str,
        listed: &'a Listed,
    ) -> Result<ListPlan<'a>, SheetErrors> {
        let (ids, mut payees) = (Vec::from_iter(listed.ids()), Vec::new());
        for ids in ids.chunks(900) {
            let (_, found): (u64, Vec<Payee>) =
                self.view(self.treasury.fund, "payees", (None::<Order>, ids));
            payees.extend(found);
        }
        let first_run = Params::default().first_run_units();
        ListPlan::new(id, listed, (self.summary().revision, payees), first_run)
    }

    /// Uploads a list by short calls, and returns the most units that one used.
    pub(crate) fn upload(&mut self, plan: &ListPlan<'_>) -> u64 {
        self.run::<()>(ANN, self.treasury.begin_list(plan.order()));
        self.run_all(plan.calls(self.treasury).map(|call| (ANN, call)))
    }

    /// Has `sender` upload changes as a batch of the present revision, and returns its action.
    pub(crate) fn batch(&mut self, sender: Address, changes: Vec<Change>) -> RegisterAction {
        let plan = BatchPlan::of_changes(changes, self.summary().revision, false).unwrap();
        self.run_all(plan.calls(self.treasury).map(|call| (sender, call)));
        RegisterAction::Batch(plan.batch)
    }

    /// An approval of `order` with the units that the commands prepay.
    pub(crate) fn paying(&self, order: &Order) -> Call {
        let prospect = self.view(self.treasury.fund, "prospect", order);
        Call { max_units: units::paying(order, &prospect), ..self.treasury.pay(order, 0) }
    }

    pub(crate) fn import(&mut self, plan: &ImportPlan) {
        self.run::<Decision<Summary>>(ANN, self.treasury.begin_import(plan));
        self.run_all(self.treasury.chunks(plan).map(|call| (ANN, call)));
    }

    /// An approval that has no basis gets the present one, unless earlier rules still take it so.
    pub(crate) fn signable(&self, call: Call) -> Call {
        let is_bare = ["propose", "propose_titled", "approve", "enter"].contains(&&*call.method);
        if is_bare && self.sandbox.rules() >= Rules::FOURTH { self.bound(call) } else { call }
    }

    pub(crate) fn send(&mut self, sender: Address, call: Call) -> TxId {
        self.send_as_it_is(sender, self.signable(call))
    }

    pub(crate) fn send_as_it_is(&mut self, sender: Address, call: Call) -> TxId {
        self.sandbox.send(sender, Action::Call(call))
    }

    /// The output of a call that must succeed.
    #[track_caller]
    pub(crate) fn run<T: BorshDeserialize>(&mut self, sender: Address, call: Call) -> T {
        output(&self.call(sender, call))
    }

    /// Sends a call, and waits for its end.
    pub(crate) fn call(&mut self, sender: Address, call: Call) -> Receipt {
        self.sandbox.call(sender, self.signable(call))
    }

    /// The result of a call that must take its action.
    #[track_caller]
    pub(crate) fn done<T: BorshDeserialize>(&mut self, sender: Address, call: Call) -> T {
        match self.run(sender, call) {
            Decision::Done(result) => result,
            _ => panic!("the action was not taken by this call"),
        }
    }

    /// Runs calls that must each succeed as a short call, and returns the most units that one used.
    #[track_caller]
    pub(crate) fn run_all(&mut self, calls: impl IntoIterator<Item = (Address, Call)>) -> u64 {
        let (mut calls, mut most) = (calls.into_iter().peekable(), 0);
        while calls.peek().is_some() {
            let block = calls.by_ref().take(10_000);
            let ids: Vec<_> = block.map(|(sender, call)| self.send(sender, call)).collect();
            for id in ids {
                let receipt = self.sandbox.wait(id);
                assert_eq!(
                    (&receipt.status, receipt.call().unwrap().steps),
                    (&Status::Succeeded, 0)
                );
                most = most.max(receipt.call().unwrap().used.0);
            }
        }
        most
    }

    /// Asserts that a call fails within its first step, with a message that holds `words`.
    #[track_caller]
    pub(crate) fn refuses(&mut self, sender: Address, call: Call, words: &str) {
        let id = self.send(sender, call);
        let receipt = self.fails(id, words);
        assert_eq!(receipt.call().unwrap().steps, 0, "it took the lock before it failed");
    }

    #[track_caller]
    pub(crate) fn view<T: BorshDeserialize>(
        &self,
        contract: Address,
        method: &str,
        input: impl BorshSerialize,
    ) -> T {
        borsh::from_slice(&self.sandbox.view(contract, method, &encode(&input)).unwrap()).unwrap()
    }

    /// All the pages of a view.
    pub(crate) fn pages<T: BorshDeserialize>(
        &self,
        contract: Address,
        method: &str,
        input: impl BorshSerialize,
    ) -> Vec<T> {
        let (mut all, mut from) = (Vec::new(), None);
        loop {
            let page: Page<T> = self.view(contract, method, (&input, from, None::<u32>));
            all.extend(page.items);
            from = page.next;
            if from.is_none() {
                return all;
            }
        }
    }

    /// Moves to a store that holds only what state sync fetches, and returns how many bytes that is.
    pub(crate) fn sync_to_empty_store(&mut self) -> u64 {
        let (state, store) = (self.sandbox.state(), Store::in_memory());
        let source = state.ledger().store();
        source.checkpoint(&[state.tree()]).unwrap();
        let mut sync = store.sync(state.root());
        while !sync.is_done() {
            let fetch = |hash| (hash, source.chunk(hash).unwrap().unwrap());
            let chunks: Vec<_> = sync.wanted(1_000).unwrap().into_iter().map(fetch).collect();
            sync.accept(&chunks).unwrap();
        }
        let bytes = sync.fetched_bytes();
        sync.finish().unwrap();
        self.sandbox.reopen(store);
        bytes
    }

    /// The root of a contract's storage.
    pub(crate) fn storage_root(&self, contract: Address) -> Hash {
        self.sandbox.state().storage_root(contract).unwrap().unwrap()
    }

    pub(crate) fn summary(&self) -> Summary {
        self.view(self.treasury.register, "summary", ())
    }

    pub(crate) fn register(&self) -> Register {
        let former = self.pages(self.treasury.register, "former", ());
        Register { revision: self.summary().revision, members: self.members(), former }
    }

    /// A new import of `sheet`.
    #[track_caller]
    pub(crate) fn plan(&self, sheet: &[Member]) -> ImportPlan {
        ImportPlan::between(&self.register(), sheet).unwrap()
    }

    /// Imports `sheet` as an earlier release did, whose rules must still run.
    pub(crate) fn import_as_released(&mut self, sheet: &[Member]) {
        let import = Import::released(&self.register(), sheet, true).unwrap();
        self.run::<Decision<Summary>>(ANN, import.begin(self.treasury));
        self.run_all(import.chunks(self.treasury).into_iter().map(|call| (ANN, call)));
    }

    pub(crate) fn members(&self) -> Vec<Member> {
        self.pages(self.treasury.register, "members", ())
    }
}

/// A treasury of the first release, on a chain that is still under its rules.
pub(crate) fn released(members: &[Member]) -> Chain {
    let mut sandbox = Sandbox::under_first_rules(Params::default());
    [ANN, BOB, CAT, OLD, NEW, NEWER].into_iter().for_each(|who| sandbox.fund(who, WEALTH));
    let register = sandbox.deploy(ANN, include_bytes!("released/register.wasm"), &[]);
    let fund = sandbox.deploy(ANN, include_bytes!("released/fund.wasm"), &[register]);
    let ballots = sandbox.deploy(ANN, include_bytes!("released/ballots.wasm"), &[register]);
    sandbox.fund(fund, WEALTH);
    let mut chain = Chain { sandbox, treasury: Treasury { fund, register, ballots } };
    for call in chain.treasury.init(&Officers::sole(ANN)) {
        chain.run::<()>(ANN, call);
    }
    chain.import(&ImportPlan::first(members).unwrap());
    chain
}

/// Approves an import with a chunk for each half, and loads the first.
pub(crate) fn half_load(chain: &mut Chain, halves: [Vec<Change>; 2]) -> Call {
    let (treasury, leaves) = (chain.treasury, halves.each_ref().map(|it| leaf_of(it)));
    let (revision, root) = (chain.summary().revision, parent_of(&leaves[0], &leaves[1]));
    let input = encode(&RegisterAction::Import { revision, root, chunks: 2 });
    chain.done::<Summary>(ANN, Call { input, ..treasury.amend(&[]) });
    let [first, second] = [0, 1].map(|index| {
        let (changes, proof) = (halves[index].clone(), vec![leaves[1 - index]]);
        treasury.load(&Chunk { index: index as u32, changes, proof })
    });
    chain.run::<()>(ANN, first);
    second
}

pub(crate) fn deploy(sandbox: &mut Sandbox, action: Action) -> Address {
    let Action::Deploy { code, reads } = action else { panic!("{action:?} is no deployment") };
    sandbox.deploy(ANN, &code, &reads)
}

#[track_caller]
pub(crate) fn output<T: BorshDeserialize>(receipt: &Receipt) -> T {
    assert_eq!(receipt.status, Status::Succeeded);
    borsh::from_slice(&receipt.call().unwrap().output).unwrap()
}

/// floor(amount × shares / total) by another road than `mul_div`: one bit of `shares` at a time.
pub(crate) fn exact_share(amount: Amount, shares: u64, total: u128) -> Amount {
    let (mut quotient, mut rest) = (0, 0);
    for bit in (0..u64::BITS).rev().map(|bit| u128::from(shares >> bit & 1)) {
        rest = 2 * rest + bit * (amount.0 % total);
        quotient = 2 * quotient + bit * (amount.0 / total) + rest / total;
        rest %= total;
    }
    Amount(quotient)
}

pub(crate) fn total_shares(members: &[Member]) -> u128 {
    members.iter().map(|member| u128::from(member.shares)).sum()
}

/// In the register's order.
pub(crate) fn by_address(members: &[Member]) -> Vec<Member> {
    let mut sorted = members.to_vec();
    sorted.sort_by_key(|member| member.address);
    sorted
}

pub(crate) fn yes_or_no(closes_ms: Option<u64>) -> Question {
    Question { text: "Shall we?".into(), choices: vec!["yes".into(), "no".into()], closes_ms }
}
