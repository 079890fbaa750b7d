//! Makes up what officers and members do, one block at a time.
//!
//! Each story leaves out some kinds of step, so that the rest meet each other often.

mod year;

use marrowgate_treasury::{
    BallotRules, Basis, BatchPlan, Cause, Change, ImportPlan, ListPlan, ListRow, Listed, Member,
    Officers, Order, Part, Payee, PaymentKind, Quota, RegisterAction, Role, ShareTransfer, Terms,
};
use marrowgate_types::{Action, Address, Amount, Call, Hash, Rules, Units, encode};
use rand::seq::{IndexedRandom, IteratorRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::chain::{Import, correct, rename, yes_or_no};
use crate::model::Rows;
use crate::terms::{Act, Replaces, Request, Rule, Seen, Verdict};
use crate::world::{BYSTANDERS, Checked, Contracts, KEYS, SLOT_MS, STAFF, World, key};

/// More than any call here takes.
const ROOM: u64 = 2 * BYSTANDERS as u64;
const IDS: u8 = 7;

type Step = fn(&mut Story) -> Checked;

/// Each kind of step, and how often it is taken.
const STEPS: [(Step, usize); 16] = [
    (Story::restate, 4),
    (Story::import, 4),
    (Story::relocate, 3),
    (Story::pay, 4),
    (Story::pay_list, 2),
    (Story::open_ballot, 2),
    (Story::vote, 7),
    (Story::end_ballot, 3),
    (Story::vote_behind_a_tally, 1),
    (Story::approve_again, 6),
    (Story::revoke, 1),
    (Story::revoke_before_a_copy, 1),
    (Story::set_officers, 1),
    (Story::cancel, 2),
    (Story::deliver, 2),
    (Story::wait, 1),
];

#[derive(Clone)]
pub(crate) struct Story {
    pub(crate) world: World,
    rng: ChaCha8Rng,
    steps: Vec<Step>,
    /// Everything that an officer has asked for, with its call of `propose`.
    acts: Vec<(Act, Call)>,
    imports: Vec<(Act, Import, Vec<Member>)>,
    /// Calls that were signed, and have not reached a node yet.
    in_the_post: Vec<(Address, Call, Request)>,
}

impl Story {
    pub(crate) fn new(world: World, seed: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let kept = STEPS.into_iter().filter(|_| rng.random_bool(0.7));
        let mut steps: Vec<_> = kept.flat_map(|(step, times)| vec![step; times]).collect();
        steps.push(Self::wait);
        Self { world, rng, steps, acts: Vec::new(), imports: Vec::new(), in_the_post: Vec::new() }
    }

    /// A story in which officers often change their minds.
    pub(crate) fn with_second_thoughts(mut self) -> Self {
        self.steps.extend([Self::think_again as Step; 8]);
        self
    }

    /// A story in which a clerk proposes, and a registrar changes shares.
    pub(crate) fn with_staff(mut self) -> Self {
        let steps: [Step; 3] = [Self::appoint, Self::change_shares, Self::propose_as_staff];
        self.steps
            .extend([1, 6, 3].into_iter().zip(steps).flat_map(|(times, step)| vec![step; times]));
        self.appoint().unwrap();
        self
    }

    /// Someone who is or was on the staff, unless nobody ever was.
    fn staffer(&mut self) -> Address {
        self.world.model.staff.keys().copied().choose(&mut self.rng).unwrap_or(STAFF[3])
    }

    fn appoint(&mut self) -> Checked {
        let address = *STAFF.choose(&mut self.rng).unwrap();
        let quota =
            Quota { changes: self.rng.random_range(1..9), shares: self.rng.random_range(1..900) };
        let registrar = Some(Role::Registrar(quota));
        let role = *[None, Some(Role::Clerk), registrar, registrar].choose(&mut self.rng).unwrap();
        let after = self.world.model.staff.get(&address).map_or(0, |it| it.1);
        let call = self.world.chain.treasury.propose_to_register(&RegisterAction::Appoint {
            address,
            role,
            after,
        });
        self.propose(Act::Appoint { address, role, after }, call)
    }

    fn propose_as_staff(&mut self) -> Checked {
        let Some((act, call)) = self.acts.last().cloned() else { return Ok(()) };
        let staffer = self.staffer();
        self.approve(staffer, &act, &call)
    }

    /// A batch or a transfer, by the board or by one of the staff alone.
    fn change_shares(&mut self) -> Checked {
        let (mut rows, treasury) = (self.rows(), self.world.chain.treasury);
        rows.shuffle(&mut self.rng);
        let [one, other, ..] = &rows[..] else { return Ok(()) };
        let (act, action) = if self.chance(0.5) {
            let (id, shares) =
                (format!("s{}", self.rng.random_range(0..9)), self.rng.random_range(1..300));
            let transfer = ShareTransfer { id, from: one.id.clone(), to: other.id.clone(), shares };
            (Act::MoveShares(transfer.clone()), RegisterAction::MoveShares(transfer))
        } else {
            let shares = [one, other].map(|row| (row.id.clone(), self.rng.random_range(0..1_000)));
            let changes = shares.clone().map(|(id, shares)| Change::SetShares { id, shares });
            let plan =
                BatchPlan::of_changes(changes.into(), self.world.chain.summary().revision, false)
                    .unwrap();
            for call in plan.calls(treasury) {
                self.world.chain.send(self.world.model.officers.addresses[0], call);
            }
            self.world.block()?;
            let revision = self.world.model.seen(Part::Register).revision;
            (Act::Batch { shares: shares.into(), revision }, RegisterAction::Batch(plan.batch))
        };
        if self.chance(0.5) {
            return self.propose(act, treasury.propose_to_register(&action));
        }
        let (staffer, (call, seen)) =
            (self.staffer(), self.world.bound(treasury.enter(&action), Part::Register));
        self.acts.push((act.clone(), treasury.propose_to_register(&action)));
        let copies = self.rng.random_range(1..3);
        self.in_the_post.extend(vec![(staffer, call, Request::Enter(act, seen)); copies]);
        self.deliver()
    }

    pub(crate) fn step(&mut self) -> Checked {
        let step = *self.steps.choose(&mut self.rng).unwrap();
        step(self)?;
        self.world.check_fates(3)?;
        self.acts.last().map_or(Ok(()), |(act, call)| self.world.check_rehearsal(act, call))
    }

    /// Whether the release that runs is a later one than the first.
    fn is_later(&self) -> bool {
        !matches!(self.world.contracts, Contracts::Released | Contracts::Old(Rules::FIRST))
    }

    fn chance(&mut self, of: f64) -> bool {
        self.rng.random_bool(of)
    }

    fn key(&mut self) -> Address {
        key(self.rng.random_range(0..KEYS))
    }

    fn officer(&mut self) -> Address {
        let pool =
            if self.chance(0.95) { &self.world.model.officers.addresses } else { &STAFF[..] };
        *pool.choose(&mut self.rng).unwrap()
    }

    /// Few enough that they repeat, and now and then one that only looks the same.
    fn name(&mut self, letter: char, count: u8) -> String {
        let name = format!("{letter}{}", self.rng.random_range(0..count));
        match self.rng.random_range(0..40) {
            0 => name + " ",
            1 => name.to_uppercase(),
            _ => name,
        }
    }

    fn ballot(&mut self) -> String {
        let opened = self.world.model.ballots.opened.keys().filter(|id| !id.starts_with('t'));
        opened.choose(&mut self.rng).cloned().unwrap_or("b0".into())
    }

    /// The rows of the members who are not bystanders.
    fn rows(&self) -> Vec<Member> {
        self.world.model.register.members.values().skip(BYSTANDERS).cloned().collect()
    }

    /// Some officers approve in turn: often enough of them, and often not.
    fn propose(&mut self, act: Act, call: Call) -> Checked {
        self.acts.push((act.clone(), call.clone()));
        let mut officers = self.world.model.officers.addresses.clone();
        officers.shuffle(&mut self.rng);
        let count = if self.chance(0.6) { self.world.model.officers.threshold.into() } else { 1 };
        let spare = usize::from(self.chance(0.25));
        officers.into_iter().take(count + spare).try_for_each(|it| self.approve(it, &act, &call))
    }

    fn approve_again(&mut self) -> Checked {
        let recent = &self.acts[self.acts.len().saturating_sub(6)..];
        let Some((act, call)) = recent.choose(&mut self.rng).cloned() else { return Ok(()) };
        let officer = self.officer();
        self.approve(officer, &act, &call)
    }

    fn approve(&mut self, officer: Address, act: &Act, propose: &Call) -> Checked {
        let register = &self.world.model.register;
        let is_outdated = |(known, plan, sheet): &(Act, Import, Vec<Member>)| {
            known == act
                && (register.is_restated_by(&sheet[BYSTANDERS..])
                    || !plan.changes().all(Change::is_of_a_sheet))
        };
        // The present commands do not approve an earlier release's import that moves or renames anyone.
        if !register.is_earlier_release && self.imports.iter().any(is_outdated) {
            return Ok(());
        }
        let (treasury, part) = (self.world.chain.treasury, act.part());
        let proposal = self.world.proposal_of(act).filter(|_| self.chance(0.5));
        let call = proposal.map_or(propose.clone(), |id| treasury.approve(part, id, ROOM));
        let seen = self.world.model.seen(part);
        // A story cannot go on until an abandoned import is replaced.
        let odds = if self.world.contracts == Contracts::Current { 0.95 } else { 0.7 };
        let is_bound = self.is_later() && (self.chance(odds) || self.world.model.is_half_loaded);
        let (call, seen) = if is_bound {
            self.world.bound(call, part)
        } else {
            (call, Seen { revocations: 0, is_old: true, ..seen })
        };
        let request = Request::Approve { act: act.clone(), seen, joins: proposal.is_some() };
        if is_bound && proposal.is_none() && !matches!(act, Act::Import { .. }) && self.chance(0.3)
        {
            self.in_the_post.push((officer, call.clone(), request.clone()));
            // Otherwise what is in the post is a copy.
            if self.chance(0.5) {
                return Ok(());
            }
        }
        let revision = self.world.chain.summary().revision;
        let import = self.imports.iter().rfind(|(known, ..)| known == act).cloned();
        let at = self.world.next_moment(officer);
        let is_last = self.world.model.judge(&request, at).0 == Verdict::Done;
        self.world.send(officer, call, request);
        let Some((_, plan, sheet)) = import else { return self.world.block() };
        if matches!(self.world.contracts, Contracts::Old(_)) {
            // Only the block shows what an earlier release makes of it.
            self.world.block()?;
            let has_begun = self.world.chain.summary().revision > revision;
            return if has_begun { self.load(officer, &plan, &sheet) } else { Ok(()) };
        }
        if is_last { self.load(officer, &plan, &sheet) } else { self.world.block() }
    }

    fn deliver(&mut self) -> Checked {
        self.in_the_post.shuffle(&mut self.rng);
        let Some((sender, call, mut request)) = self.in_the_post.pop() else { return Ok(()) };
        if let Request::Vote { owner, .. } = &mut request {
            *owner = self.world.model.register.owner_of(sender);
        }
        self.world.send(sender, call, request);
        self.world.block()
    }

    fn revoke(&mut self) -> Checked {
        let officer = self.officer();
        self.revoke_as(officer)
    }

    fn revoke_as(&mut self, officer: Address) -> Checked {
        let Some((act, _)) = self.acts.last().cloned() else { return Ok(()) };
        let Some(id) = self.world.proposal_of(&act) else { return Ok(()) };
        let call = self.world.chain.treasury.revoke(act.part(), id);
        self.world.send(officer, call, Request::Revoke(act));
        self.world.block()
    }

    /// An officer approves and revokes, with a copy of the approval still in the post.
    fn revoke_before_a_copy(&mut self) -> Checked {
        let last = self.acts.last().filter(|(act, _)| !matches!(act, Act::Import { .. }));
        let Some((act, call)) = last.filter(|_| self.is_later()).cloned() else { return Ok(()) };
        let (officer, (copy, seen)) = (self.officer(), self.world.bound(call.clone(), act.part()));
        let request = Request::Approve { act: act.clone(), seen, joins: false };
        self.in_the_post.push((officer, copy, request));
        self.approve(officer, &act, &call)?;
        self.revoke_as(officer)?;
        // An earlier release often leaves the copy for a later one.
        if self.world.contracts != Contracts::Current && self.chance(0.7) {
            return Ok(());
        }
        self.deliver()
    }

    /// An officer signs approvals, revocations and corrections of one act, which arrive in any order.
    /// Then another approves it.
    fn think_again(&mut self) -> Checked {
        let last = self.acts.last().filter(|(act, _)| !matches!(act, Act::Import { .. }));
        let Some((act, call)) = last.cloned() else { return Ok(()) };
        let (officer, part, treasury) = (self.officer(), act.part(), self.world.chain.treasury);
        for _ in 0..self.rng.random_range(2..6) {
            let (act, call) = match &act {
                Act::Pay(order)
                    if !matches!(order.kind, PaymentKind::List(_)) && self.chance(0.3) =>
                {
                    let order = Order { amount: order.amount + Amount(1), ..order.clone() };
                    (Act::Pay(order.clone()), treasury.pay(&order, ROOM))
                }
                _ => (act.clone(), call.clone()),
            };
            let (approval, seen) = self.world.bound(call.clone(), part);
            let (call, request) = if self.chance(0.5) {
                (approval, Request::Approve { act, seen, joins: false })
            } else {
                let basis: Basis = self.world.chain.view(call.contract, "basis", ());
                let revision = match act {
                    Act::Pay(_) => encode(&None::<u64>),
                    _ => Vec::new(),
                };
                let named = [encode(&(call.contract, basis.term)), call.input, revision].concat();
                (treasury.revoke_all(part, Hash::of(&named).0), Request::RevokeAll(act, seen))
            };
            self.in_the_post.push((officer, call, request));
            if self.chance(0.3) {
                self.deliver()?;
            }
        }
        (0..self.rng.random_range(0..6)).try_for_each(|_| self.deliver())?;
        let other = self.officer();
        self.approve(other, &act, &call)
    }

    pub(crate) fn set_officers(&mut self) -> Checked {
        let count = self.rng.random_range(1..=STAFF.len());
        let addresses: Vec<_> = STAFF.sample(&mut self.rng, count).copied().collect();
        let officers =
            Officers { addresses, threshold: self.rng.random_range(1..=count.min(3)) as u8 };
        let call = self.world.chain.treasury.set_officers(&officers);
        self.propose(Act::SetOfficers(officers), call)
    }

    fn pay(&mut self) -> Checked {
        // The docs leave open at which chunk an import retires or restores an address.
        let to = if self.world.model.is_half_loaded { STAFF[0] } else { self.key() };
        let kinds = [
            PaymentKind::Dividend,
            PaymentKind::Dividend,
            PaymentKind::Grant,
            PaymentKind::Withdrawal { to },
        ];
        let (id, mut kind) = (self.name('p', 12), *kinds.choose(&mut self.rng).unwrap());
        if kind == PaymentKind::Dividend && self.world.contracts == Contracts::Current {
            kind = PaymentKind::dividend(Terms {
                round_to: Amount(*[1, 1, 100].choose(&mut self.rng).unwrap()),
                minimum: Amount(*[0, 0, 500].choose(&mut self.rng).unwrap()),
                withheld_ppm: *[0, 0, 263_750].choose(&mut self.rng).unwrap(),
            });
        }
        let order = Order { id, kind, amount: Amount(self.rng.random_range(1..3) * 1_000_003) };
        let call = self.world.chain.treasury.pay(&order, ROOM);
        self.propose(Act::Pay(order), call)
    }

    /// Uploads a list of some members and leavers, and proposes it.
    fn pay_list(&mut self) -> Checked {
        let is_busy = self.world.open.values().any(|open| open.request.part() == Part::Fund);
        let id = format!("p{}", self.rng.random_range(0..12));
        let (model, treasury) = (&self.world.model, self.world.chain.treasury);
        let is_taken = model.fund.paid.keys().any(|paid| paid.trim().eq_ignore_ascii_case(&id));
        if is_busy || is_taken || self.world.contracts != Contracts::Current {
            return Ok(());
        }
        let members = model.register.members.iter().skip(BYSTANDERS - 200);
        let leavers = model.register.payable_leavers();
        let people = members.map(|(&who, row)| (who, row.clone()));
        let people =
            people.chain(leavers.map(|(&who, row)| (who, Member { shares: 0, ..row.clone() })));
        let (mut listed, mut rows, mut payees) = (Listed::default(), Rows::new(), Vec::new());
        for (who, row) in people.collect::<Vec<_>>() {
            let (_, found): (u64, Vec<Payee>) =
                self.world.chain.view(treasury.fund, "payees", (None::<Order>, vec![&row.id]));
            let is_in_doubt = matches!(found[0], Payee::Unknown | Payee::Untraced)
                && self.world.may_lose_leaver(who);
            if is_in_doubt || self.chance(0.2) {
                continue;
            }
            let is_forgotten =
                matches!(found[0], Payee::At(_)) && self.world.may_forget_holder(who, &row.id);
            let is_shared = self.world.model.register.was_anothers(who, &row.id) && !is_forgotten;
            let right = if is_shared { Payee::Latest } else { Payee::At };
            self.world.expect(
                Rule::ListIsPaid,
                (&row.id, found[0]),
                (&row.id, right(row.address)),
            )?;
            let [amount, withheld, retained] =
                [1_000..2_000, 0..300, 0..2].map(|range| Amount(self.rng.random_range(range)));
            listed.push(
                0,
                &row.id,
                ListRow {
                    address: row.address,
                    amount,
                    withheld,
                    retained,
                    note: b"",
                    by_bank: false,
                },
            );
            payees.push(Payee::At(row.address));
            rows.insert(who, (row, amount - withheld - retained));
        }
        let (revision, officer) =
            (self.world.chain.summary().revision, self.world.model.officers.addresses[0]);
        let plan = ListPlan::new(&id, &listed, (revision, payees), Units(600)).unwrap();
        let order = plan.order().clone();
        for call in std::iter::once(treasury.begin_list(&order)).chain(plan.calls(treasury)) {
            self.world.chain.send(officer, call);
        }
        self.world.log.push(format!("{id} lists {:?}", Vec::from_iter(rows.range(BYSTANDERS..))));
        self.world.block()?;
        self.world.model.fund.lists.push((order.clone(), rows));
        let call = treasury.pay(&order, 0);
        if self.chance(0.5) {
            self.relocate()?;
        }
        self.propose(Act::Pay(order), Call { max_units: call.max_units + Units(1_000), ..call })
    }

    fn relocate(&mut self) -> Checked {
        let (rows, to) = (self.rows(), self.key());
        let others = rows.into_iter().filter(|row| row.address != to);
        let Some(Member { id, address: from, .. }) = others.choose(&mut self.rng) else {
            return Ok(());
        };
        // To move an id back to an address that it had is the officers' word that it is the same member.
        let register = &self.world.model.register;
        let goes_back =
            register.retired.contains_key(&to) && !register.is_doubted(to) && self.chance(0.8);
        let change = match id.clone() {
            id if goes_back => Change::MoveBack { id, from, address: to },
            id => Change::Move { id, address: to },
        };
        let call = self.world.chain.treasury.amend(&[change]);
        self.propose(Act::Move { id, to, back_from: goes_back.then_some(from) }, call)
    }

    fn import(&mut self) -> Checked {
        // As the command does.
        while self.world.running(Part::Register).is_some() {
            self.world.block()?;
        }
        let mut rows = self.rows();
        for _ in 0..self.rng.random_range(1..4) {
            self.edit(&mut rows);
        }
        let restores = self.chance(0.25);
        let register = &self.world.model.register;
        let bystanders = register.members.values().take(BYSTANDERS).cloned();
        let sheet: Vec<_> = bystanders.chain(rows.clone()).collect();
        let is_refused = match register.is_earlier_release {
            true => register.refuses(&rows, restores),
            false => register.is_restated_by(&rows),
        };
        let is_in_doubt = self.world.may_misjudge(&rows);
        self.world.log.push(format!("a sheet that restores ({restores}) has {rows:?}"));
        let plan = self.plan(&sheet, restores);
        if plan.is_none() != is_refused && is_in_doubt {
            return Ok(());
        }
        self.world.expect(Rule::AddressIsFree, plan.is_none(), is_refused)?;
        let Some(plan) = plan.filter(|plan| plan.changes().any(Change::is_of_a_sheet)) else {
            return Ok(());
        };
        // The first release cannot load a corrected id as later ones planned it.
        if !self.is_later() && plan.changes().any(|it| matches!(it, Change::Leave { .. })) {
            return Ok(());
        }
        let (act, call) = self.note_import(plan, sheet);
        self.propose(act, call)
    }

    /// As the release that runs plans it.
    fn plan(&self, sheet: &[Member], restores: bool) -> Option<Import> {
        let mut read = self.world.chain.register();
        if !self.world.model.register.is_earlier_release {
            return ImportPlan::between(&read, sheet).ok().map(|it| Import::of(&it));
        }
        // A view already runs a later module. The first release's knew no leaving.
        for left in read.former.iter_mut().filter(|it| it.cause == Cause::Left && !self.is_later())
        {
            left.cause = Cause::Removed;
        }
        Import::released(&read, sheet, restores)
    }

    /// The board renames members or corrects their addresses, and now and then two trade them.
    fn restate(&mut self) -> Checked {
        let mut rows = self.rows();
        rows.shuffle(&mut self.rng);
        let ([one, other, ..], false) = (&rows[..], self.world.model.register.is_earlier_release)
        else {
            return Ok(());
        };
        let (id, address) = (format!("m{}", self.rng.random_range(0..IDS)), self.key());
        let changes = match self.rng.random_range(0..6) {
            0 | 1 if id != one.id => vec![rename(&one.id, &id)],
            2 => vec![rename(&one.id, &other.id), rename(&other.id, &one.id)],
            3 => vec![correct(&one.id, other.address), correct(&other.id, one.address)],
            _ if address != one.address => vec![correct(&one.id, address)],
            _ => return Ok(()),
        };
        let call = self.world.chain.treasury.amend(&changes);
        self.propose(Act::Restate(changes), call)
    }

    fn note_import(&mut self, plan: Import, sheet: Vec<Member>) -> (Act, Call) {
        let revision = self.world.model.seen(Part::Register).revision;
        let act = Act::Import { plan: Hash::of(&encode(&plan.action)), revision };
        let call = plan.begin(self.world.chain.treasury);
        self.imports.push((act.clone(), plan, sheet));
        (act, call)
    }

    fn edit(&mut self, rows: &mut Vec<Member>) {
        let (id, address) = (format!("m{}", self.rng.random_range(0..IDS)), self.key());
        let is_new_id = rows.iter().all(|row| row.id != id);
        let is_free = rows.iter().all(|row| row.address != address);
        let shares = self.rng.random_range(0..1_000);
        let [one, other] = [0; 2].map(|_| self.rng.random_range(0..rows.len().max(1)));
        match self.rng.random_range(0..8) {
            0..=2 if is_new_id && is_free => rows.push(Member { id, address, shares }),
            _ if rows.is_empty() => {}
            3 => _ = rows.remove(one),
            4 if is_free => rows[one].address = address,
            5 if is_new_id => rows[one].id = id,
            6 => {
                (rows[one].address, rows[other].address) = (rows[other].address, rows[one].address)
            }
            _ => rows[one].shares = shares,
        }
    }

    /// Loads in the block of the last approval, or with the register half loaded for a while.
    fn load(&mut self, officer: Address, plan: &Import, sheet: &[Member]) -> Checked {
        let mut chunks = plan.chunks(self.world.chain.treasury);
        let is_vote =
            |request: &Request| matches!(request, Request::Vote { .. } | Request::CashOut(..));
        // The docs leave open whom a key stands for while its row is on its way.
        let no_vote_waits = !self.world.open.values().any(|open| is_vote(&open.request));
        // The removals must leave a chunk, or they would finish the import.
        let restores = plan.changes().any(|it| matches!(it, Change::Restore { .. }));
        let can_stop = !restores && (1..chunks.len()).contains(&plan.removals.len());
        if no_vote_waits && can_stop && self.is_later() && self.chance(0.2) {
            return self.abandon(officer, plan);
        } else if no_vote_waits && self.chance(0.3) {
            let last = chunks.split_off(chunks.len() - 1);
            for chunk in std::mem::replace(&mut chunks, last) {
                self.world.chain.send(officer, chunk);
            }
            self.world.block()?;
            self.pay()?;
        }
        for chunk in chunks {
            self.world.chain.send(officer, chunk);
        }
        self.world.block()?;
        self.world.log.push(format!("loaded {:?}", &sheet[BYSTANDERS..]));
        let now_ms = self.world.chain.sandbox.state().time().0;
        self.world.model.finish_import(sheet, now_ms);
        Ok(())
    }

    /// Loads the removals, and then the board imports the members as they were.
    fn abandon(&mut self, officer: Address, plan: &Import) -> Checked {
        let treasury = self.world.chain.treasury;
        for chunk in &plan.removals {
            self.world.chain.send(officer, treasury.load(chunk));
            for change in &chunk.changes {
                let (Change::Remove { id } | Change::Leave { id }) = change else { unreachable!() };
                self.world.model.register.pass_through(id);
                self.world.model.note_change(id);
            }
        }
        self.world.block()?;
        self.world.log.push("the import is abandoned".into());
        let sheet: Vec<_> = self.world.model.register.members.values().cloned().collect();
        let (act, call) = self.note_import(self.plan(&sheet, true).unwrap(), sheet);
        let Officers { addresses, threshold } = self.world.model.officers.clone();
        addresses[..threshold.into()].iter().try_for_each(|&it| self.approve(it, &act, &call))
    }

    fn open_ballot(&mut self) -> Checked {
        let (id, slots) = (self.name('b', 5), self.rng.random_range(2..25));
        let closes_ms =
            self.chance(0.5).then(|| self.world.next_ms() + slots * SLOT_MS + SLOT_MS / 2);
        let call = self.world.chain.treasury.open_ballot(&id, &yes_or_no(closes_ms));
        self.propose(Act::Open { id, closes_ms, rules: BallotRules::PLAIN }, call)
    }

    fn vote(&mut self) -> Checked {
        let member = self.rows().choose(&mut self.rng).map(|row| row.address);
        let retired = self.world.model.register.retired.keys().copied().choose(&mut self.rng);
        let any = self.key();
        let sender = [member, member, retired, None].choose(&mut self.rng).unwrap().unwrap_or(any);
        let (ballot, choice) = (self.ballot(), self.rng.random_range(0..2));
        let (treasury, is_bare) = (self.world.chain.treasury, !self.is_later() || self.chance(0.2));
        let (call, replaces) = if is_bare {
            (treasury.vote(&ballot, choice), Replaces::Before(None))
        } else if self.world.contracts == Contracts::Current {
            let seen = self.world.votes_seen(&ballot, sender);
            (treasury.cast_vote(&ballot, choice, &seen), Replaces::Named(seen))
        } else {
            // A coarse clock gives equal times.
            let shift = if self.chance(0.4) { 16 } else { 0 };
            let cast_ms = self.world.next_ms() >> shift << shift;
            (self.world.chain.dated_vote(&ballot, choice, cast_ms), Replaces::Before(Some(cast_ms)))
        };
        let owner = self.world.model.register.owner_of(sender);
        let request = Request::Vote { ballot, marks: vec![choice.into()], replaces, owner };
        if !is_bare && self.chance(0.2) {
            self.in_the_post.push((sender, call, request));
        } else {
            self.world.send(sender, call, request);
        }
        self.world.block()
    }

    fn end_ballot(&mut self) -> Checked {
        let (id, treasury, officer) = (self.ballot(), self.world.chain.treasury, self.officer());
        if self.chance(0.4) {
            return self.propose(Act::Close { id: id.clone() }, treasury.close_ballot(&id));
        }
        self.tally(officer, id);
        self.world.block()
    }

    fn tally(&mut self, officer: Address, id: String) {
        let (call, cancels) = (
            self.world.chain.treasury.tally(&id, ROOM),
            self.world.model.seen(Part::Ballots).cancels,
        );
        self.world.send(officer, call, Request::Tally { id, cancels });
    }

    /// The vote waits, and meanwhile someone is moved. Chance alone seldom lines this up.
    fn vote_behind_a_tally(&mut self) -> Checked {
        let (id, treasury) = (format!("t{}", self.acts.len()), self.world.chain.treasury);
        let open = treasury.open_ballot(&id, &yes_or_no(None));
        self.propose(
            Act::Open { id: id.clone(), closes_ms: None, rules: BallotRules::PLAIN },
            open,
        )?;
        self.propose(Act::Close { id: id.clone() }, treasury.close_ballot(&id))?;
        let officer = self.officer();
        self.tally(officer, id);
        self.world.block().and_then(|()| self.vote()).and_then(|()| self.relocate())
    }

    /// A sender cancels a call, or the board stops one, or someone who is not on it tries to.
    fn cancel(&mut self) -> Checked {
        let part = *[Part::Fund, Part::Fund, Part::Ballots].choose(&mut self.rng).unwrap();
        let running = self.world.running(part).filter(|_| self.chance(0.8));
        let any = self.world.open.keys().choose(&mut self.rng).copied();
        let Some(id) = running.or(any) else { return Ok(()) };
        let receipt = self.world.chain.sandbox.receipt(id).unwrap().clone();
        let Officers { addresses, threshold } = self.world.model.officers.clone();
        let contract = self.world.chain.treasury.address_of(part);
        let stop = Action::Stop { contract, computation: id };
        let (senders, action, ends) = match self.rng.random_range(0..4) {
            0 if running.is_some() && self.is_later() => {
                (addresses[..threshold.into()].to_vec(), stop, true)
            }
            1 if running.is_some() && self.is_later() => {
                (STAFF.into_iter().filter(|it| !addresses.contains(it)).collect(), stop, false)
            }
            _ => (vec![receipt.sender], Action::Cancel { nonce: receipt.nonce }, true),
        };
        self.world.log.push(format!("{senders:?} send {action:?}"));
        for sender in senders {
            self.world.chain.sandbox.send(sender, action.clone());
        }
        self.world.open.get_mut(&id).unwrap().may_be_ended = ends;
        self.world.block()?;
        self.world.expect(Rule::BoardCanStop, ends && self.world.open.contains_key(&id), false)
    }

    fn wait(&mut self) -> Checked {
        (0..self.rng.random_range(1..12)).try_for_each(|_| self.world.block())
    }
}
