//! Trying a call before it is sent, and what a dry run says would stop it.

use anyhow::bail;
use marrowgate_client::api::{CallRequest, Simulation};
use marrowgate_treasury::{Decision, Payment, units};
use marrowgate_types::{Address, Call};
use serde_json::json;

use super::books::Books;
use super::cost::Cost;
use super::notes::Notes;
use crate::send::CallArgs;
use crate::{Global, show};

/// A call with the units that it will prepay, run as far as shows whether it can succeed.
pub(super) struct Trial {
    pub(super) call: Call,
    /// Why it cannot.
    pub(super) obstacle: Option<String>,
    pub(super) is_long: bool,
}

impl Trial {
    /// `call` comes with units that are sure to be enough. Only a whole run shows whether fewer are.
    pub(super) async fn of(
        books: &Books,
        caller: Address,
        call: Call,
        args: &CallArgs,
    ) -> anyhow::Result<Self> {
        let (enough, fewer) =
            (call.max_units, args.max_units.filter(|&units| units < call.max_units));
        let request = CallRequest {
            caller: Some(caller),
            max_units: Some(fewer.unwrap_or(units::TRIAL)),
            ..CallRequest::new(&call.method, call.input.clone())
        };
        let Simulation { mut failure, units, output, .. } =
            books.client.simulate(call.contract, &request).await?;
        let ran_out = failure.as_ref().is_some_and(|failure| failure.code == "out_of_units");
        let is_of_fund = call.contract == books.reader.treasury().fund;
        if ran_out && fewer.is_none() && is_of_fund && enough <= units::MOST_RETURNS {
            let whole = CallRequest { max_units: Some(enough), ..request };
            failure = books.client.simulate(call.contract, &whole).await?.failure;
        }
        // Other approvals may run before this one, which then pays what its trial did not.
        let may_pay = is_of_fund
            && matches!(borsh::from_slice(&output), Ok(Decision::<Payment>::Pending { .. }))
            && enough > units::payout(0);
        let obstacle = match (failure, fewer) {
            (Some(failure), _) if failure.code != "out_of_units" => {
                Some(show::printable(&failure.to_string()))
            }
            (_, Some(fewer)) if ran_out || may_pay => Some(format!(
                "--max-units {fewer} is too few, and the call could spend them all \
                 for nothing: leave it out to prepay {enough}"
            )),
            _ => None,
        };
        let units = if may_pay { enough.saturating_sub(units::payout(0)) } else { units };
        let call = Call { max_units: args.max_units.unwrap_or(enough), ..call };
        Ok(Self { call, obstacle, is_long: ran_out || units > books.params.first_run_units() })
    }
}

/// What a call would cost, and all that would stop it.
pub(super) struct DryRun {
    pub(super) notes: Notes,
    pub(super) obstacles: Vec<String>,
}

impl DryRun {
    /// Without a key, it is tried as the first officer's, whose coins are not looked at.
    pub(super) async fn of(
        books: &Books,
        call: Call,
        args: &CallArgs,
        global: &Global,
    ) -> anyhow::Result<Self> {
        Self::after(books, [], call, args, global).await
    }

    /// The same, with the fees of an `upload` that has to come first.
    pub(super) async fn after(
        books: &Books,
        upload: impl IntoIterator<Item = Call>,
        call: Call,
        args: &CallArgs,
        global: &Global,
    ) -> anyhow::Result<Self> {
        let sender = global.key.is_some().then(|| global.sender()).transpose()?;
        let caller = match sender {
            Some(sender) => sender,
            None => books.reader.officers().await?.addresses[0],
        };
        let Trial { call, obstacle, .. } = Trial::of(books, caller, call, args).await?;
        let cost = Cost::now(books, &call, args.tip(&books.params)?).await?;
        let cost = cost.after(books, upload).await?;
        let mut obstacles = Vec::from_iter(obstacle);
        if let Some(sender) = sender {
            obstacles.extend(cost.shortfall(books, sender).await?);
        }
        Ok(Self { notes: cost.notes(books, global), obstacles })
    }

    /// Has `print` print the notes, and then fails if anything would stop the call.
    pub(super) fn report(
        mut self,
        print: impl FnOnce(Notes) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        self.notes.json.insert("obstacles".into(), json!(self.obstacles));
        print(self.notes)?;
        if !self.obstacles.is_empty() {
            bail!("it would not happen: {}", self.obstacles.join("; and "));
        }
        Ok(())
    }
}
