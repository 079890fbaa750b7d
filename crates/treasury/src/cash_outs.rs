//! The calls and views of cash-outs, and the references by which a bank knows them.

use std::collections::HashMap;

use borsh::BorshDeserialize;
use marrowgate_types::{Address, Amount, Call, Hash, encode};

use crate::batch::NAMES_PER_VIEW;
use crate::calls::call;
use crate::reader::view;
use crate::{
    BankRun, CashOut, CashOutStage, CashOutTerms, Digest, Error, Order, PaymentKind, Reader, Stamp,
    Treasury, Who, units,
};

/// What comes before a number in the keys of the fund's cash-outs. Each value is a [`Request`], but
/// those of 0.4.0 end before the stamp.
const CASH_OUTS: &[u8] = b"C";
/// How the seal of a run ends whose numbers an earlier file for the bank may have had.
const REUSING: [u8; 8] = [0; 8];

/// All that the fund stores of a cash-out.
#[derive(Debug, Clone)]
pub struct Request {
    /// What views show of it.
    pub cash_out: CashOut,
    /// The number of the member whose row had its address.
    pub owner: u64,
    /// None if the fund of 0.4.0 took it.
    pub stamp: Option<Stamp>,
}

/// A cash-out, with its member's id if that can mean nobody else: it has not changed since they asked, no
/// other member has had it, and the cash-out is known to be theirs.
pub type Traced = (CashOut, Option<String>);

/// The order that credits these cash-outs again. Their numbers must rise.
pub fn returns_order(id: &str, returned: &[CashOut]) -> Order {
    let numbers = Vec::from_iter(returned.iter().map(|it| it.number));
    let (hash, count) = (Hash::of(&encode(&numbers)).0, numbers.len() as u32);
    let amount = returned.iter().map(|it| it.amount).sum();
    Order { id: id.into(), kind: PaymentKind::Returns { hash, count }, amount }
}

/// The seal of a run with this `record`.
///
/// A chain that was restored from an older backup gives out numbers again. The seal tells whoever credits
/// a return that the run has such numbers, and so [longer references](Treasury::reference_in).
pub fn seal_of(record: &[u8], reuses_numbers: bool) -> Digest {
    let mut seal = Hash::of(record).0;
    if reuses_numbers {
        *seal.last_chunk_mut().expect("a seal is longer") = REUSING;
    }
    seal
}

/// The seal under which paid requests are closed again, once a restore has lost the run with this `seal`.
///
/// They keep the references of its file. Those that `are_renumbered` get references that no file has.
pub fn put_back_seal(seal: Digest, are_renumbered: bool) -> Digest {
    let mut seal = if are_renumbered { seal_of(&seal, true) } else { seal };
    seal[marrowgate_treasury_types::PUT_BACK_IN_SEAL].fill(0);
    seal
}

/// Whether `run` has a [`put_back_seal`], and so no file of its own.
pub fn is_put_back(run: &BankRun) -> bool {
    run.seal == put_back_seal(run.seal, false)
}

/// The one of all `runs` that covers a number.
pub fn run_of(runs: &[BankRun], number: u64) -> Option<&BankRun> {
    runs.get(runs.partition_point(|run| run.last < number))
}

/// How many decimal places a bank pays in a currency, if ISO 4217 has it in use under this code.
pub fn currency_decimals(code: &str) -> Option<u8> {
    // The library calls VES superseded by VED, but both are in use.
    let currency = iso_currency::Currency::from_code(code)
        .filter(|it| it.flags().is_empty() || code == "VES")?;
    currency.exponent()?.try_into().ok()
}

impl Treasury {
    /// A member hands in coins, to be paid by the bank. It fails unless the terms still have this `currency`.
    pub fn cash_out(&self, value: Amount, currency: &str) -> Call {
        Call { value, ..call(self.fund, "cash_out", &currency, units::CASH_OUT) }
    }

    /// Gives back the coins of a cash-out that is in no bank run.
    pub fn cancel_cash_out(&self, number: u64) -> Call {
        call(self.fund, "cancel_cash_out", &number, units::CASH_OUT)
    }

    /// The same while the treasury is on hold, for one that a run which is put back has not paid.
    pub fn cancel_unpaid(&self, number: u64) -> Call {
        call(self.fund, "cancel_unpaid", &number, units::CASH_OUT)
    }

    /// Puts the cash-outs from `first` to `last` into a bank run.
    pub fn close_bank_run(&self, id: &str, first: u64, last: u64, seal: Digest) -> Call {
        let units = units::bank_run(last.saturating_sub(first));
        call(self.fund, "close_bank_run", &(id, first, last, seal), units)
    }

    /// Lets the board spend the coins of a run, of which the bank will return no more.
    pub fn settle_bank_run(&self, last: u64, seal: Digest) -> Call {
        call(self.fund, "settle_bank_run", &(last, seal), units::SHORT)
    }

    /// Comes before the approvals of a [`returns_order`].
    pub fn note_returns(&self, returned: &[CashOut]) -> Call {
        let numbers = Vec::from_iter(returned.iter().map(|it| it.number));
        call(self.fund, "note_returns", &numbers, units::PROPOSAL)
    }

    /// What the bank calls a cash-out's number, or anything else of this treasury's. Its start keeps
    /// apart the treasuries that share a bank account.
    pub fn bank_reference(&self, name: impl std::fmt::Display) -> String {
        let start = u32::from_be_bytes(Hash::of(&self.fund.0).0.as_chunks().0[0]);
        format!("{start:08X}-{name}")
    }

    /// What the file of `run` calls a cash-out. No other file calls a payment so.
    pub fn reference_in(&self, run: &BankRun, number: u64) -> String {
        /// ISO 20022 allows no longer one. Even the highest number leaves five digits of the seal.
        const MOST_LETTERS: usize = 35;
        let mut reference = self.bank_reference(number);
        if run.seal.ends_with(&REUSING) {
            reference += &format!("-{:08X}", u32::from_be_bytes(run.seal.as_chunks().0[0]));
            reference.truncate(MOST_LETTERS);
        }
        reference
    }

    /// What the bank calls a cash-out if one of all `runs` has it, and otherwise its plain reference.
    pub fn reference_of(
        &self,
        runs: &[BankRun],
        &CashOut { number, stage, .. }: &CashOut,
    ) -> String {
        match run_of(runs, number).filter(|_| stage != CashOutStage::Cancelled) {
            Some(run) => self.reference_in(run, number),
            None => self.bank_reference(number),
        }
    }

    /// The number in a cash-out's reference, unless that is no reference of this treasury.
    pub fn cash_out_number(&self, reference: &str) -> Option<u64> {
        let number = reference.rsplit_once('-')?.1.parse().ok()?;
        self.bank_reference(number).eq_ignore_ascii_case(reference).then_some(number)
    }

    /// The same for what [a file calls it](Self::reference_in), whichever run that is of.
    pub fn number_in_file(&self, reference: &str) -> Option<u64> {
        let without_run = || self.cash_out_number(reference.rsplit_once('-')?.0);
        self.cash_out_number(reference).or_else(without_run)
    }
}

impl Reader {
    /// The terms of new cash-outs, if the treasury takes any.
    pub async fn cash_out_terms(&self) -> Result<Option<CashOutTerms>, Error> {
        view(self.client(), self.treasury().fund, "cash_out_terms", &()).await
    }

    /// The same, and how often the board has set them.
    pub async fn cash_out_offer(&self) -> Result<(Option<CashOutTerms>, u32), Error> {
        view(self.client(), self.treasury().register, "cash_out_offer", &()).await
    }

    /// The coins of the cash-outs that wait or whose run is not settled, which no payment may spend.
    pub async fn set_aside(&self) -> Result<Amount, Error> {
        view(self.client(), self.treasury().fund, "set_aside", &()).await
    }

    /// A page of the cash-outs after a number, or else of those that no run covers.
    pub async fn cash_outs(&self, after: Option<u64>) -> Result<Vec<Traced>, Error> {
        view(self.client(), self.treasury().fund, "cash_outs", &after).await
    }

    /// The same pages joined, up to `most` cash-outs.
    pub async fn many_cash_outs(
        &self,
        after: Option<u64>,
        most: u64,
    ) -> Result<Vec<Traced>, Error> {
        let mut all = Vec::<Traced>::new();
        while let room @ 1.. = most as usize - all.len() {
            let page = self.cash_outs(all.last().map(|it| it.0.number).or(after)).await?;
            if page.is_empty() {
                break;
            }
            all.extend(page.into_iter().take(room));
        }
        Ok(all)
    }

    /// The first number that no run covers, and up to `most` cash-outs that wait from there on.
    pub async fn waiting_cash_outs(&self, most: usize) -> Result<(u64, Vec<Traced>), Error> {
        let (mut page, mut waiting) = (self.cash_outs(None).await?, Vec::new());
        let first = page.first().map_or(0, |it| it.0.number);
        while let Some(last) = page.last().map(|it| it.0.number).filter(|_| waiting.len() < most) {
            waiting.extend(page.into_iter().filter(|it| it.0.stage != CashOutStage::Cancelled));
            page = self.cash_outs(Some(last)).await?;
        }
        waiting.truncate(most);
        Ok((first, waiting))
    }

    /// Every cash-out in order, in the stage that these `runs` give it.
    pub async fn requests(&self, runs: &[BankRun]) -> Result<Vec<Request>, Error> {
        let (mut all, mut next) = (Vec::new(), Some(Vec::new()));
        while let Some(from) = next {
            let mut page = self.client().storage(self.treasury().fund, CASH_OUTS, &from).await?;
            next = page.next.take();
            let read = page.each(|_, mut value| {
                let (mut cash_out, owner) = <(CashOut, u64)>::deserialize(&mut value).ok()?;
                let stamp =
                    if value.is_empty() { None } else { Option::deserialize(&mut value).ok()? };
                if cash_out.stage == CashOutStage::Asked && run_of(runs, cash_out.number).is_some()
                {
                    cash_out.stage = CashOutStage::Exported;
                }
                all.push(Request { cash_out, owner, stamp });
                Some(())
            });
            read.ok_or_else(|| Error::BadReply("storage".into()))?;
        }
        Ok(all)
    }

    /// By the number of each of these cash-outs whose address has passed to another member, that one's id.
    pub async fn later_holders(
        &self,
        cash_outs: &[&CashOut],
    ) -> Result<HashMap<u64, String>, Error> {
        let addresses = Vec::from_iter(cash_outs.iter().map(|it| it.address));
        let mut holders = HashMap::new();
        for some in addresses.chunks(NAMES_PER_VIEW) {
            let known = self.excerpt(&[], some).await?;
            holders.extend(known.former.into_iter().map(|it| (it.address, it.id)));
            holders.extend(known.members.into_iter().map(|it| (it.address, it.id)));
        }
        let other = |it: &CashOut| holders.get(&it.address).filter(|&id| *id != it.member).cloned();
        Ok(cash_outs.iter().filter_map(|it| Some((it.number, other(it)?))).collect())
    }

    /// A member's cash-outs, oldest first.
    pub async fn cash_outs_of(&self, who: &Who) -> Result<Vec<CashOut>, Error> {
        self.list(self.treasury().fund, "cash_outs_of", who).await
    }

    /// The cash-outs that this very address has paid, oldest first.
    pub async fn cash_outs_from(&self, address: Address) -> Result<Vec<CashOut>, Error> {
        let all = self.requests(&self.bank_runs().await?).await?.into_iter().map(|it| it.cash_out);
        Ok(all.filter(|it| it.address == address).collect())
    }

    /// Every bank run, oldest first.
    pub async fn bank_runs(&self) -> Result<Vec<BankRun>, Error> {
        let mut runs = Vec::<BankRun>::new();
        loop {
            let next = runs.last().map_or(1, |run| run.last + 1);
            match view(self.client(), self.treasury().fund, "bank_run", &next).await? {
                Some(run) => runs.push(run),
                None => return Ok(runs),
            }
        }
    }

    /// The cash-outs that the order of returns with this hash credits.
    pub async fn returns(&self, hash: Digest) -> Result<Vec<CashOut>, Error> {
        view(self.client(), self.treasury().fund, "returns", &hash).await
    }
}
