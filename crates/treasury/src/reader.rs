//! Reading a treasury through a node's views, at the client's level.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_client::Client;
use marrowgate_client::api::{CallRequest, ErrorCode};
use marrowgate_treasury_types::{MAX_PAGE, Recovery, proposal_id};
use marrowgate_types::{Address, Call, Hash, Height, Timeline, encode};

use crate::accounts::account_number;
use crate::books::Booked;
use crate::export::Gathered;
use crate::restarts::{Restarts, end_of_stretch};
use crate::{
    Ballot, BallotAction, BallotDetails, BallotRules, Basis, Digest, Dividend, Error, Excerpt,
    Former, FundAction, Identity, Import, LastVote, LoadedChunk, Member, Officers, Order, Page,
    Particulars, Payee, Payment, PaymentKind, Piece, Post, Proposal, ProposalId, Prospect,
    Question, RecordDate, RegisterAction, Row, ShareTransfer, Slate, Standing, StatementLine,
    Summary, Tally, Treasury, Upload, Who, on, share_of,
};

/// How often the register is read, when it changes in the middle of each reading.
pub(crate) const ATTEMPTS: usize = 30;

/// What comes before a ballot's number in the keys of its votes.
const VOTES: &[u8] = b"v";

type Result<T> = std::result::Result<T, Error>;

/// A treasury on one node.
#[derive(Clone)]
pub struct Reader {
    client: Client,
    treasury: Treasury,
    /// The revision of the named record date by which it works out rows that are yet to be paid.
    record: Option<u64>,
}

/// Everything that waits for more approvals.
#[derive(Debug, Clone, PartialEq, Eq)]
#[allow(missing_docs, reason = "they are the fields of `Treasury`")]
pub struct Proposals {
    pub fund: Vec<Proposal<FundAction>>,
    pub register: Vec<Proposal<RegisterAction>>,
    pub ballots: Vec<Proposal<BallotAction>>,
}

impl Reader {
    /// A reader of a treasury whose contracts are known.
    pub fn new(client: &Client, treasury: Treasury) -> Self {
        Self { client: client.clone(), treasury, record: None }
    }

    /// The same reader, but that works out the rows of a dividend or a grant by a named record date.
    #[must_use]
    pub fn by_record_date(&self, date: RecordDate) -> Self {
        Self { record: Some(date.revision), ..self.clone() }
    }

    /// The record date that has this name.
    pub async fn named_record_date(&self, id: &str) -> Result<Option<RecordDate>> {
        let page: Vec<(String, _)> =
            view(&self.client, self.treasury.register, "record_dates", &id).await?;
        Ok(page.into_iter().next().filter(|it| it.0 == id).map(|it| it.1))
    }

    /// All that have a name. A treasury from before rules 6 has none.
    pub async fn named_record_dates(&self) -> Result<Vec<(String, RecordDate)>> {
        let mut all = Vec::<(String, _)>::new();
        loop {
            // Each page but the first begins with the last of the one before.
            let (first, known) = (all.pop().map(|it| it.0).unwrap_or_default(), all.len());
            let page = view(&self.client, self.treasury.register, "record_dates", &first).await;
            all.extend(default_if_old::<Vec<_>>(page)?);
            if all.len() <= known + 1 {
                return Ok(all);
            }
        }
    }

    /// Finds the register and the ballots of the treasury whose money is at `fund`.
    pub async fn open(client: &Client, fund: Address) -> Result<Self> {
        let find = async {
            let reads = client.contract(fund).await?.reads;
            let ballots: Option<Address> = view(client, fund, "ballots", &()).await?;
            match (&reads[..], ballots) {
                // Ballots that read another register would let others vote than the members.
                (&[register], Some(ballots)) if client.contract(ballots).await?.reads == reads => {
                    Ok(Treasury { fund, register, ballots })
                }
                _ => Err(Error::NotATreasury(fund)),
            }
        };
        match find.await {
            Ok(treasury) => Ok(Self::new(client, treasury)),
            Err(Error::Client(error))
                if !matches!(error.code(), Some(ErrorCode::NotFound | ErrorCode::CallFailed)) =>
            {
                Err(error.into())
            }
            Err(_) => Err(Error::NotATreasury(fund)),
        }
    }

    /// The client through which it reads.
    pub fn client(&self) -> &Client {
        &self.client
    }

    /// The three contracts.
    pub fn treasury(&self) -> Treasury {
        self.treasury
    }

    /// What the board has last said of an address. It fails as a view if the register is of a release
    /// that took no stated changes.
    pub async fn stated(&self, address: Address) -> Result<Option<crate::Stated>> {
        view(&self.client, self.treasury.register, "stated", &address).await
    }

    /// The address that someone has, or else left the register with. A register of an earlier release gives none.
    pub async fn last_address(&self, who: &Who) -> Result<Option<Address>> {
        default_if_old(view(&self.client, self.treasury.register, "last_address", who).await)
    }

    /// How many votes the tally of a ballot must check, since the board has corrected their members' keys.
    pub async fn corrections(&self, ballot: &str) -> Result<u64> {
        default_if_old(view(&self.client, self.treasury.ballots, "corrections", &ballot).await)
    }

    /// The id in whose statement each of these cash-outs is, if any. A fund of an earlier release gives no list.
    pub async fn cash_out_owners(&self, numbers: &[u64]) -> Result<Vec<Option<String>>> {
        default_if_old(view(&self.client, self.treasury.fund, "cash_out_owners", &numbers).await)
    }

    /// What the pots hold, unless the fund is of a release that had none.
    pub async fn pots(&self) -> Result<Option<crate::Pots>> {
        match view(&self.client, self.treasury.fund, "pots", &()).await {
            Err(error) if error.is_failed_view() => Ok(None),
            pots => pots.map(Some),
        }
    }

    /// The timeline for whose loss the treasury is on hold, if it is. A fund of rules 6 or earlier never is.
    pub async fn hold(&self) -> Result<Option<Timeline>> {
        match view::<Option<Digest>>(&self.client, self.treasury.fund, "hold", &()).await {
            Err(error) if error.is_failed_view() => Ok(None),
            hold => Ok(hold?.map(|it| Timeline(Hash(it)))),
        }
    }

    /// What one pot holds.
    pub async fn pot(&self, pot: crate::Pot) -> Result<marrowgate_types::Amount> {
        view(&self.client, self.treasury.fund, "pot", &pot).await
    }

    /// The payout by bank that has this seal.
    pub async fn bank_payout(&self, seal: &Digest) -> Result<Option<Payment>> {
        view(&self.client, self.treasury.fund, "sealed", seal).await
    }

    /// The register as a whole.
    pub async fn summary(&self) -> Result<Summary> {
        view(&self.client, self.treasury.register, "summary", &()).await
    }

    /// The revision, the members and the shares that a payout found, if it was signed at the revision
    /// `since` and began at this `height`, unless that is unknown.
    pub async fn totals_at(&self, since: u64, height: Height) -> Result<Option<(u64, u64, u128)>> {
        view(&self.client, self.treasury.register, "totals_at", &(since, height)).await
    }

    /// The officers.
    pub async fn officers(&self) -> Result<Officers> {
        view(&self.client, self.treasury.register, "officers", &()).await
    }

    /// Everyone who has a role.
    pub async fn staff(&self) -> Result<Vec<(Address, Post)>> {
        view(&self.client, self.treasury.register, "staff", &()).await
    }

    /// What the board has made of `address`.
    pub async fn post(&self, address: Address) -> Result<Post> {
        view(&self.client, self.treasury.register, "post", &address).await
    }

    /// Why `action` would fail if it were taken now: by the board, or else by this `registrar` alone.
    pub async fn obstacle(
        &self,
        action: &RegisterAction,
        registrar: Option<Address>,
    ) -> Result<Option<String>> {
        match view::<Summary>(
            &self.client,
            self.treasury.register,
            "rehearse",
            &(action, registrar),
        )
        .await
        {
            Err(error) if error.is_failed_view() => Ok(Some(error.to_string())),
            tried => tried.map(|_| None),
        }
    }

    /// The transfer of shares that has this name, if one was made.
    pub async fn share_transfer(&self, id: &str) -> Result<Option<ShareTransfer>> {
        view(&self.client, self.treasury.register, "share_transfer", &id).await
    }

    /// The pieces of a batch from `first` on, as far as they have been uploaded.
    pub async fn pieces(&self, first: Digest, most: usize) -> Result<Vec<Piece>> {
        let (mut all, mut next) = (Vec::<Piece>::new(), Some(first));
        while let Some(hash) = next.filter(|_| all.len() <= most) {
            let page: Vec<Piece> =
                view(&self.client, self.treasury.register, "pieces", &hash).await?;
            next = page.last().and_then(|piece| piece.next);
            all.extend(page);
        }
        Ok(all)
    }

    /// What the register holds on some ids and addresses.
    pub(crate) async fn excerpt(&self, ids: &[&str], addresses: &[Address]) -> Result<Excerpt> {
        view(&self.client, self.treasury.register, "excerpt", &(ids, addresses)).await
    }

    /// One member.
    pub async fn member(&self, who: &Who) -> Result<Option<Member>> {
        view(&self.client, self.treasury.register, "member", who).await
    }

    /// Whoever has this id or address, or else last had it.
    pub async fn identity(&self, who: &Who) -> Result<Option<Identity>> {
        view(&self.client, self.treasury.register, "identity", who).await
    }

    /// What an approval that is sent to one of the three contracts should name.
    pub async fn basis(&self, contract: Address) -> Result<Basis> {
        view(&self.client, contract, "basis", &()).await
    }

    /// `approval` on the present basis, so that it lapses if what it depends on changes from now on.
    pub async fn bind(&self, approval: Call) -> Result<Call> {
        let basis = self.basis(approval.contract).await?;
        Ok(on(approval, basis))
    }

    /// The pieces that an officer has published of the import with this root. They may be anything.
    /// Pieces that are too large for the view to return count as none.
    pub async fn published(&self, root: Digest) -> Result<Vec<Vec<u8>>> {
        match self.list(self.treasury.register, "published", &root).await {
            Err(error) if error.is_failed_view() => Ok(Vec::new()),
            pieces => pieces,
        }
    }

    /// Every member, in the order of their addresses.
    pub async fn members(&self) -> Result<Vec<Member>> {
        self.whole(self.treasury.register, "members", &()).await
    }

    /// Every address that a member has left, in order.
    pub async fn former(&self) -> Result<Vec<Former>> {
        self.whole(self.treasury.register, "former", &()).await
    }

    /// The numbers of the accounts that the register has had, as a span from the start of each stretch of the chain's
    /// history to its highest. The last is that of the present stretch, and may be empty.
    pub async fn account_spans(&self) -> Result<Vec<Range<u32>>> {
        let (firsts, mut spans) =
            (Restarts::read(&self.client).await?.first_accounts(), Vec::new());
        for &first in &firsts {
            spans.push(first..self.next_account(first, end_of_stretch(&firsts, first)).await?);
        }
        Ok(spans)
    }

    /// One more than the highest number from `first` and below `end` that it has had. Its lists can be read
    /// only forwards, so that is found by halving.
    async fn next_account(&self, first: u32, end: u32) -> Result<u32> {
        let (client, register) = (&self.client, self.treasury.register);
        let (mut next, mut beyond) = (first, end);
        while next < beyond {
            let middle = next
                .midpoint(beyond)
                .min(first.saturating_add((next - first + 1).saturating_mul(16)));
            let from = (Some(Address::of_member(register, middle)), Some(1u32));
            let present: Page<Member> = view(client, register, "members", &from).await?;
            let former: Page<Former> = view(client, register, "former", &from).await?;
            let found = present
                .items
                .iter()
                .map(|it| it.address)
                .chain(former.items.iter().map(|it| it.address));
            match found.filter_map(|it| account_number(register, it)).filter(|&it| it < end).max() {
                Some(number) => next = number.saturating_add(1),
                None => beyond = middle,
            }
        }
        Ok(next)
    }

    /// A page of the members who have an account of the register's, each with its number, from the
    /// number `from` on. Then the number at which to go on.
    pub async fn account_holders(&self, from: u32) -> Result<(Vec<(u32, Member)>, Option<u32>)> {
        let register = self.treasury.register;
        let from = (Some(Address::of_member(register, from)), Some(MAX_PAGE));
        let page: Page<Member> = view(&self.client, register, "members", &from).await?;
        let holders = page
            .items
            .into_iter()
            .filter_map(|it| Some((account_number(register, it.address)?, it)));
        Ok((holders.collect(), page.next.and_then(|it| account_number(register, it))))
    }

    /// The loaded chunks of the latest import.
    pub(crate) async fn loaded_chunks(&self, import: &Import) -> Result<Vec<LoadedChunk>> {
        let mut loaded = Vec::new();
        for from in (0..import.chunks).step_by(MAX_PAGE as usize) {
            let page = view(&self.client, self.treasury.register, "loaded_chunks", &from);
            loaded.append(&mut page.await?);
        }
        Ok(loaded)
    }

    /// The dividend, grant or withdrawal with this id, if it has been paid.
    pub async fn payment(&self, id: &str) -> Result<Option<Payment>> {
        view(&self.client, self.treasury.fund, "payment", &id).await
    }

    /// The title that the first approval of `order` gave it.
    pub async fn title(&self, order: &Order) -> Result<Option<String>> {
        view(&self.client, self.treasury.fund, "title", order).await
    }

    /// What the fund records of a payment beside it, unless an earlier release made it.
    pub async fn particulars(&self, id: &str) -> Result<Option<Particulars>> {
        view(&self.client, self.treasury.fund, "particulars", &id).await
    }

    /// Every payment, in the order of the ids.
    pub async fn payments(&self) -> Result<Vec<Booked>> {
        let id = |booked: &Booked| booked.payment.order.id.clone();
        self.following(self.treasury.fund, "payments", &(), id).await
    }

    /// What `order` would go by if it were paid now.
    pub async fn prospect(&self, order: &Order) -> Result<Prospect> {
        view(&self.client, self.treasury.fund, "prospect", order).await
    }

    /// The record date of a proposal to open a ballot, if it is pending.
    pub async fn record_date(&self, action: &BallotAction) -> Result<Option<RecordDate>> {
        view(&self.client, self.treasury.ballots, "record_date", action).await
    }

    /// The lists with this id that have been begun, whether or not one was paid.
    pub async fn uploads(&self, id: &str) -> Result<Vec<Upload>> {
        view(&self.client, self.treasury.fund, "uploads", &id).await
    }

    /// The last address of each chunk of a list that is in, in order.
    pub(crate) async fn uploaded(&self, order: &Order) -> Result<Vec<Address>> {
        let last = |address: &Address| *address;
        self.following(self.treasury.fund, "uploaded", order, last).await
    }

    /// Where a list pays each id, and the revision that this is of: the present one, or that of `upload`.
    pub async fn payees(&self, upload: Option<&Order>, ids: &[&str]) -> Result<(u64, Vec<Payee>)> {
        view(&self.client, self.treasury.fund, "payees", &(upload, ids)).await
    }

    /// A page of the rows that the dividend or the list with this id paid.
    pub async fn paid_rows(&self, id: &str, from: Option<Address>, most: u32) -> Result<Page<Row>> {
        view(&self.client, self.treasury.fund, "rows", &(id, from, Some(most))).await
    }

    /// A page of the rows that `order` would pay.
    pub async fn rows_to_pay(
        &self,
        order: &Order,
        from: Option<Address>,
        most: u32,
    ) -> Result<Page<Row>> {
        let (fund, input) = (self.treasury.fund, (order, from, Some(most)));
        match self.record {
            Some(revision) => {
                view(&self.client, fund, "rows_by_record", &(input, revision, true)).await
            }
            None => view(&self.client, fund, "rows_to_pay", &input).await,
        }
    }

    /// Hands over the rows of a dividend or a list in the order of the addresses, and keeps none. They
    /// are those that were paid if it `is_paid`, and otherwise those that would be.
    pub async fn each_row<E: From<Error>>(
        &self,
        order: &Order,
        is_paid: bool,
        mut visit: impl FnMut(Row) -> std::result::Result<(), E>,
    ) -> std::result::Result<(), E> {
        let (mut from, mut first_revision) = (None, None);
        loop {
            let Page { revision, items, next } = if is_paid {
                self.paid_rows(&order.id, from, MAX_PAGE).await?
            } else {
                self.rows_to_pay(order, from, MAX_PAGE).await?
            };
            if *first_revision.get_or_insert(revision) != revision {
                return Err(Error::KeepsChanging.into());
            }
            items.into_iter().try_for_each(&mut visit)?;
            from = next;
            if from.is_none() {
                return Ok(());
            }
        }
    }

    /// The row of a ballot's roll that has this address.
    pub async fn roll_at(&self, ballot: &str, address: Address) -> Result<Option<Member>> {
        view(&self.client, self.treasury.ballots, "roll_at", &(ballot, address)).await
    }

    /// Every dividend and list, oldest first.
    pub async fn dividends(&self) -> Result<Vec<Payment>> {
        self.list(self.treasury.fund, "dividends", &()).await
    }

    /// The latest recovery, if it is the one of `proposal`, whichever officers approved that.
    pub async fn recovery_of(&self, proposal: ProposalId) -> Result<Option<Recovery>> {
        let register = self.treasury.register;
        let latest: Option<Recovery> = view(&self.client, register, "recovery", &()).await?;
        let term = self.basis(register).await?.term;
        let id_in =
            |term, recovery| proposal_id(register, term, &RegisterAction::Recover(recovery));
        Ok(latest.filter(|&it| (0..=term).any(|term| id_in(term, it) == proposal)))
    }

    /// Whether the register took the action of `proposal` when that was last proposed, unless it did
    /// so under an earlier release.
    pub async fn was_taken(&self, proposal: ProposalId) -> Result<bool> {
        view(&self.client, self.treasury.register, "was_taken", &proposal).await
    }

    /// Whether `proposal` is an import that another replaced half way. Modules before rules 6 did not record that.
    pub async fn was_replaced(&self, proposal: ProposalId) -> Result<bool> {
        match view(&self.client, self.treasury.register, "was_replaced", &proposal).await {
            Err(error) if error.is_failed_view() => Ok(false),
            answer => answer,
        }
    }

    /// What `proposal` paid, unless it did so under an earlier release.
    pub async fn payment_of(&self, proposal: ProposalId) -> Result<Option<Payment>> {
        view(&self.client, self.treasury.fund, "payment_of", &proposal).await
    }

    /// What a proposal of that term of the officers would pay, even if it has lapsed.
    pub async fn order_of(&self, term: u32, proposal: ProposalId) -> Result<Option<Order>> {
        view(&self.client, self.treasury.fund, "order_of", &(term, proposal)).await
    }

    /// Every row of a past dividend, checked against the fund's record of it.
    pub async fn rows(&self, id: &str) -> Result<Dividend> {
        let payment = self.payment(id).await?.filter(|it| it.order.kind.terms().is_some());
        let payment = payment.ok_or_else(|| Error::NoSuchDividend(id.into()))?;
        let dividend = self.dividend(&payment.order, true, payment.members).await?;
        let found = (dividend.paid, dividend.total_shares, dividend.rows().len() as u64);
        let agrees = found == (payment.received(), payment.total_shares, payment.members);
        agrees.then_some(dividend).ok_or(Error::RowsDoNotAddUp)
    }

    /// What the dividend of `order` would pay each member, by its record date.
    pub async fn dry_run(&self, order: &Order) -> Result<Dividend> {
        self.dividend(order, false, self.summary().await?.members).await
    }

    /// The rows of a dividend to about so many `members`, all of one revision.
    async fn dividend(&self, order: &Order, is_paid: bool, members: u64) -> Result<Dividend> {
        for _ in 0..ATTEMPTS {
            let mut gathered = Gathered::for_rows(members);
            match self.gather(order, is_paid, &mut gathered).await {
                Err(Error::KeepsChanging) => {}
                read => return read.and_then(|()| gathered.into_dividend(order)),
            }
        }
        Err(Error::KeepsChanging)
    }

    /// Reads a dividend's rows. If they go by the register as it is now, all but the first page are worked
    /// out from its storage, which is several times quicker than the fund's view.
    async fn gather(&self, order: &Order, is_paid: bool, gathered: &mut Gathered) -> Result<()> {
        let first = match is_paid {
            true => self.paid_rows(&order.id, None, MAX_PAGE).await?,
            false => self.rows_to_pay(order, None, MAX_PAGE).await?,
        };
        let Summary { revision, total_shares, .. } = self.summary().await?;
        let is_plain = matches!(order.kind, PaymentKind::Dividend | PaymentKind::DividendWith(_));
        let terms = order.kind.terms().filter(|it| it.are_sound() && total_shares > 0);
        let Some(terms) = terms.filter(|_| is_plain && first.revision == revision) else {
            return self.each_row(order, is_paid, |row| gathered.add(row)).await;
        };
        let (mut funds_rows, mut outcome) = (first.items.into_iter(), Ok(()));
        let mut add = |member: Member| match funds_rows.next() {
            Some(row) if row.member == member => gathered.add(row),
            None if u128::from(member.shares) <= total_shares => {
                let part = terms.portion(share_of(order.amount, member.shares, total_shares));
                gathered.add(Row { withheld: part.withheld, ..Row::plain(0, member, part.paid) })
            }
            _ => Err(Error::RowsDoNotAddUp),
        };
        let visit = |member| {
            if outcome.is_ok() {
                outcome = add(member);
            }
        };
        let read_at = self.each_member(visit, |_, _| ()).await?;
        if read_at == Some(revision) { outcome } else { Err(Error::KeepsChanging) }
    }

    /// A member's part in every dividend, oldest first.
    pub async fn statement(&self, who: &Who) -> Result<Vec<StatementLine>> {
        self.list(self.treasury.fund, "statement", who).await
    }

    /// One ballot.
    pub async fn ballot(&self, id: &str) -> Result<Option<Ballot>> {
        view(&self.client, self.treasury.ballots, "ballot", &id).await
    }

    /// The rules and the result of a ballot that has been opened.
    pub async fn details(&self, id: &str) -> Result<BallotDetails> {
        view(&self.client, self.treasury.ballots, "details", &id).await
    }

    /// The votes for each choice, once the ballot is tallied.
    pub async fn counts(&self, id: &str) -> Result<Option<Tally>> {
        view(&self.client, self.treasury.ballots, "counts", &id).await
    }

    /// A slate's candidates, or none unless all are uploaded.
    pub async fn candidates(&self, slate: Slate) -> Result<Vec<String>> {
        self.list(self.treasury.ballots, "candidates", &slate).await
    }

    /// A ballot's choices, whether its question or its slate lists them.
    pub async fn choices(&self, question: &Question, rules: &BallotRules) -> Result<Vec<String>> {
        match rules.slate {
            Some(slate) => self.candidates(slate).await,
            None => Ok(question.choices.clone()),
        }
    }

    /// What a member's vote marks, if one stands. An abstention marks nothing.
    pub async fn marks(&self, ballot: &str, who: &Who) -> Result<Option<Vec<u16>>> {
        view(&self.client, self.treasury.ballots, "marks", &(ballot, who)).await
    }

    /// Every ballot, oldest first.
    pub async fn ballots(&self) -> Result<Vec<Ballot>> {
        self.list(self.treasury.ballots, "ballots", &()).await
    }

    /// Whether anyone has voted in the ballot with this id.
    pub async fn has_votes(&self, ballot: &str) -> Result<bool> {
        let Some(number) = self.ballots().await?.iter().position(|it| it.id == ballot) else {
            return Ok(false);
        };
        let (prefix, mut has_any) = ([VOTES, &(number as u32).to_be_bytes()].concat(), false);
        self.client.storage(self.treasury.ballots, &prefix, &[]).await?.each(|_, _| {
            has_any = true;
            None
        });
        Ok(has_any)
    }

    /// A member's weight and vote in a ballot, if they may vote.
    pub async fn standing(&self, ballot: &str, who: &Who) -> Result<Option<Standing>> {
        view(&self.client, self.treasury.ballots, "standing", &(ballot, who)).await
    }

    /// The last moment for a vote, moved by the halts in which it fell.
    pub async fn deadline(&self, ballot: &str) -> Result<Option<u64>> {
        view(&self.client, self.treasury.ballots, "deadline", &ballot).await
    }

    /// Whether a member has no standing only because 0.1.0 recorded too little to find their row.
    pub async fn standing_is_unknown(&self, ballot: &str, who: &Who) -> Result<bool> {
        view(&self.client, self.treasury.ballots, "standing_is_unknown", &(ballot, who)).await
    }

    /// The member's vote that stands.
    pub async fn last_vote(&self, ballot: &str, who: &Who) -> Result<Option<LastVote>> {
        view(&self.client, self.treasury.ballots, "last_vote", &(ballot, who)).await
    }

    /// The pending proposals of all three contracts.
    pub async fn proposals(&self) -> Result<Proposals> {
        Ok(Proposals {
            fund: self.proposals_of(self.treasury.fund).await?,
            register: self.proposals_of(self.treasury.register).await?,
            ballots: self.proposals_of(self.treasury.ballots).await?,
        })
    }

    /// Those of one contract, whose kind of action is `A`.
    pub async fn proposals_of<A: BorshDeserialize>(
        &self,
        contract: Address,
    ) -> Result<Vec<Proposal<A>>> {
        self.following(contract, "proposals", &(), |proposal: &Proposal<A>| proposal.id).await
    }

    /// Joins the pages of a view whose last argument is the `key` of the last item so far.
    pub(crate) async fn following<T: BorshDeserialize, K: BorshSerialize>(
        &self,
        contract: Address,
        method: &str,
        arguments: &impl BorshSerialize,
        key: impl Fn(&T) -> K,
    ) -> Result<Vec<T>> {
        let mut all = Vec::new();
        loop {
            let after = all.last().map(&key);
            let page: Vec<T> = view(&self.client, contract, method, &(arguments, after)).await?;
            if page.is_empty() {
                return Ok(all);
            }
            all.extend(page);
        }
    }

    /// Joins the pages of a view whose last argument is how many items to skip.
    pub(crate) async fn list<T: BorshDeserialize>(
        &self,
        contract: Address,
        method: &str,
        arguments: &impl BorshSerialize,
    ) -> Result<Vec<T>> {
        let mut all = Vec::new();
        loop {
            let skip = all.len() as u32;
            let page: Vec<T> = view(&self.client, contract, method, &(arguments, skip)).await?;
            if page.is_empty() {
                return Ok(all);
            }
            all.extend(page);
        }
    }

    /// Joins the [`Page`]s of a view whose last arguments are `from` and `limit`, all of one revision.
    async fn whole<T: BorshDeserialize>(
        &self,
        contract: Address,
        method: &str,
        arguments: &impl BorshSerialize,
    ) -> Result<Vec<T>> {
        let page = |from: Option<Address>| async move {
            view::<Page<T>>(&self.client, contract, method, &(arguments, from, Some(MAX_PAGE)))
                .await
        };
        'attempts: for _ in 0..ATTEMPTS {
            let mut all = page(None).await?;
            while all.next.is_some() {
                let Page { revision, items, next } = page(all.next).await?;
                if revision != all.revision {
                    continue 'attempts;
                }
                all.items.extend(items);
                all.next = next;
            }
            return Ok(all.items);
        }
        Err(Error::KeepsChanging)
    }
}

pub(crate) async fn view<T: BorshDeserialize>(
    client: &Client,
    contract: Address,
    method: &str,
    arguments: &impl BorshSerialize,
) -> Result<T> {
    let view = client.view(contract, &CallRequest::new(method, encode(arguments))).await?;
    borsh::from_slice(&view.output).map_err(|_| Error::BadReply(method.into()))
}

/// What a view gives, or the default if the module is of a release that lacks it.
fn default_if_old<T: Default>(read: Result<T>) -> Result<T> {
    match read {
        Err(error) if error.is_failed_view() => Ok(T::default()),
        read => read,
    }
}
