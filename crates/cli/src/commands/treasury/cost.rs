//! The tip, the fee and the time of a long call at the present load.

use anyhow::Context;
use marrowgate_ledger::NONCE_WORD_UNITS;
use marrowgate_types::{
    Action, Address, Amount, Body, Call, Conditions, Nonce, Signature, Transaction, Units,
};

use super::books::Books;
use super::notes::{Notes, is_verbose};
use crate::{Global, show};

/// The default tip is at most this many times the unit price.
const TIP_CAP: Units = Units(10);
/// Among calls with no tip the shortest leads, so later ones would pass a payout that offered none.
const LEAST_TIP: Amount = Amount(1);

/// Where a call stands for a block's spare units.
enum Place {
    Reserved,
    Leading,
    /// Behind the same treasury's payout.
    Yielding,
    /// Behind others. This tip would lead.
    Below(Amount),
}

pub(super) struct Cost {
    units: Units,
    /// The highest that may hold when a block takes the call.
    unit_price: Amount,
    /// The same, if the rules let a call be signed for no more.
    pub(super) max_price: Option<u64>,
    pub(super) tip: Amount,
    cap: Amount,
    place: Place,
    /// The most that the sender can pay: for the size, a new word of nonces and all the units.
    pub(super) fee: Amount,
    blocks: u64,
}

impl Cost {
    /// With no `tip` given, it offers none if its contract is reserved, and otherwise the one that
    /// leads the queue, up to the cap. A tally offers less than its own treasury's running payout.
    pub(super) async fn now(
        books: &Books,
        call: &Call,
        tip: Option<Amount>,
    ) -> anyhow::Result<Self> {
        let (params, queue) = (&books.params, books.client.computations().await?);
        let cap =
            params.unit_price.checked_times(TIP_CAP).context("the unit price is too large")?;
        let fund = books.reader.treasury().fund;
        let payout =
            queue.computations.iter().find(|it| it.contract == fund && call.contract != fund);
        let most = payout.map_or(cap, |payout| cap.min(payout.tip.saturating_sub(LEAST_TIP)));
        let is_reserved = books.client.contract(call.contract).await?.reserved;
        let wanted = if is_reserved { Amount::ZERO } else { queue.leading_tip.max(LEAST_TIP) };
        let tip = tip.unwrap_or(wanted.min(most));
        let place = match payout {
            Some(payout) if tip <= payout.tip => Place::Yielding,
            _ if is_reserved => Place::Reserved,
            _ if tip >= queue.leading_tip => Place::Leading,
            _ => Place::Below(queue.leading_tip),
        };
        let units = call.max_units;
        let chain = books.client.chain().await?;
        let (unit_price, max_price) = (chain.highest_unit_price(), chain.max_price());
        let entry_units = entry_units(books, call.clone(), max_price).await?;
        let prepaid = unit_price.checked_add(tip).and_then(|it| it.checked_times(units));
        let fee = prepaid.and_then(|it| it.checked_add(unit_price.checked_times(entry_units)?));
        let blocks = if matches!(place, Place::Reserved | Place::Leading) {
            units.0.div_ceil(queue.lead_units.0.max(1))
        } else {
            // Behind the others, only a least step in every gap is certain.
            units.0.div_ceil(params.step_units.0).saturating_mul(params.step_gap_blocks)
        };
        let fee = fee.context("the fee would overflow: lower --tip or --max-units")?;
        Ok(Self { units, unit_price, max_price, tip, cap, place, fee, blocks })
    }

    /// Adds the most that these short calls can cost, which have no tip.
    pub(super) async fn after(
        mut self,
        books: &Books,
        calls: impl IntoIterator<Item = Call>,
    ) -> anyhow::Result<Self> {
        for call in calls {
            let units = call.max_units + entry_units(books, call, self.max_price).await?;
            let fee = self.unit_price.checked_times(units);
            self.fee =
                fee.and_then(|it| it.checked_add(self.fee)).context("the fee would overflow")?;
        }
        Ok(self)
    }

    /// Why `sender` cannot prepay this, if they cannot.
    pub(super) async fn shortfall(
        &self,
        books: &Books,
        sender: Address,
    ) -> anyhow::Result<Option<String>> {
        let held = books.balance(sender).await?;
        let (coins, fee) = (books.coins(held), books.coins(self.fee));
        Ok((held < self.fee)
            .then(|| format!("{sender} has too few coins ({coins}) to prepay {fee}")))
    }

    pub(super) fn notes(&self, books: &Books, global: &Global) -> Notes {
        let Self { units, blocks, .. } = self;
        let (tip, cap, fee) = (books.coins(self.tip), books.coins(self.cap), books.coins(self.fee));
        let time_ms = blocks.saturating_mul(books.params.block_time_ms);
        let time = show::duration(time_ms);
        let in_blocks =
            if is_verbose(global) { format!(" ({blocks} blocks)") } else { String::new() };
        let time = match self.place {
            Place::Reserved | Place::Leading => format!("about {time}{in_blocks}"),
            Place::Yielding => format!(
                "it speeds up once the treasury's running payout has ended, and at worst takes {time}{in_blocks}"
            ),
            Place::Below(_) => format!("up to {time}{in_blocks}, and less if those ahead end"),
        };
        let place = match self.place {
            Place::Reserved => "is enough in the treasury's reserved place".into(),
            Place::Leading => "leads the queue until another call outbids it".into(),
            Place::Yielding => "lets the treasury's running payout go first".into(),
            Place::Below(tip) => format!("is below the {} that would lead", books.coins(tip)),
        };
        let mut notes = Notes::default();
        // A tip that is too low to lead is why it may take so long.
        if is_verbose(global) || matches!(self.place, Place::Below(_)) {
            notes.text.add(
                "tip",
                format_args!("{tip} a unit, which {place} (the default is capped at {cap})"),
            );
        }
        let prepaid = format!(", with {units} units prepaid; unused ones are refunded");
        let prepaid = if is_verbose(global) { &prepaid } else { "" };
        notes.text.add("fee", format_args!("at most {fee}{prepaid}")).add("time", time);
        notes.json.extend([
            ("tip".into(), self.tip.to_string().into()),
            ("max_fee".into(), self.fee.to_string().into()),
            ("max_units".into(), units.0.into()),
            ("blocks".into(), (*blocks).into()),
            ("estimate_ms".into(), time_ms.into()),
        ]);
        notes
    }
}

/// What a call's size and a new word of nonces take.
async fn entry_units(books: &Books, call: Call, max_price: Option<u64>) -> anyhow::Result<Units> {
    let (chain, sender, action) =
        (books.client.chain_id().await?, call.contract, Action::Call(call));
    let conditions = Conditions { max_price, ..Conditions::NONE };
    let body =
        Body { chain, sender, nonce: Nonce::ZERO, expires: None, key: None, conditions, action };
    Ok(Transaction::new(body, Signature::ZERO)?.size_units() + NONCE_WORD_UNITS)
}
