//! A payment by list, made as a treasurer's command makes it: the ids are looked up, the rows are
//! uploaded, and one call pays them.

use std::sync::Arc;
use std::time::Duration;

use marrowgate_client::api::{Level, TxStatus};
use marrowgate_client::{Client, Wait};
use marrowgate_treasury::{
    ListPlan, ListRow, Listed, NOBODY, Order, Reader, Sender, SharedIds, Treasury,
};
use marrowgate_types::{Action, Amount, Call};
use serde::{Deserialize, Serialize};
use tokio::runtime::Handle;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use super::book::Pays;
use super::cue::Cue;
use super::delivery::Operation;
use super::population::{self, Population};
use super::record::Ms;
use super::run::Run;
use super::scenario::List;
use super::{News, payout};

const RESUME_PAUSE: Duration = Duration::from_secs(5);

/// What the list took, in seconds for each stage.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ListFigures {
    /// How many members it paid.
    pub rows: u64,
    /// Looking up their ids, and making the chunks.
    pub reading_s: f64,
    /// Uploading those.
    pub upload_s: f64,
    /// From then until the payment was seen final.
    pub paying_s: f64,
}

/// The rows of a list, and what they give each account.
pub(super) struct Rows {
    listed: Listed,
    pays: Pays,
}

/// The number in each row's id, and its amount. They are from the whole range of ids, in the order of
/// those, as a till's export has them.
fn lines(plan: &List, members: u32) -> impl Iterator<Item = (u32, u64)> {
    (0..plan.rows).map(move |line| {
        let number = u64::from(line) * u64::from(members) / u64::from(plan.rows);
        (number as u32, 1_000 + number * 7_919 % 9_000_000)
    })
}

/// What the list gives each account.
pub(super) fn amounts(plan: &List, population: &Population) -> Pays {
    let mut by_number = vec![0; population.len() as usize];
    lines(plan, population.len()).for_each(|(number, paid)| by_number[number as usize] = paid);
    Arc::new(population.id_numbers().into_iter().map(|it| by_number[it as usize]).collect())
}

impl Rows {
    pub(super) fn new(plan: &List, population: &Population) -> Self {
        let mut listed = Listed::default();
        for (line, (number, paid)) in (0..).zip(lines(plan, population.len())) {
            let (amount, [withheld, retained]) = (Amount(paid.into()), [Amount::ZERO; 2]);
            let row =
                ListRow { address: NOBODY, amount, withheld, retained, note: &[], by_bank: false };
            listed.push(line, &population::id(number), row);
        }
        Self { listed, pays: amounts(plan, population) }
    }
}

/// Pays the list through `client`, or gives `None` if the load ends first.
pub(super) async fn pay(
    run: &Arc<Run>,
    client: &Client,
    treasury: Treasury,
    Rows { listed, pays }: Rows,
) -> anyhow::Result<Option<ListFigures>> {
    let (rows, deposit) =
        (listed.rows(), Action::Transfer { to: treasury.fund, amount: listed.total() });
    Operation::send(run, deposit).end().await?;
    run.say(format!("A list of {rows} members is begun."));
    let (reader, began) = (Reader::new(&client.at(Level::Confirmed), treasury), run.now());
    // Sorting and hashing millions of rows must not hold up the load, which shares this task.
    let uploading = run.load_over.child_token();
    let _ends_with_the_run = uploading.clone().drop_guard();
    let uploaded = spawn_blocking({
        let (run, client, reader) = (run.clone(), client.clone(), reader.clone());
        move || {
            Handle::current()
                .block_on(uploading.run_until_cancelled(upload(&run, &client, &reader, &listed)))
        }
    });
    let Some((order, read)) = uploaded.await?.transpose()? else { return Ok(None) };

    let (uploaded, call) = (run.now(), treasury.pay(&order, run.population.len().into()));
    let call = Call { tip: payout::winning_tip(run).await, ..reader.bind(call).await? };
    let mut payment = Operation::paying(run, Cue::List, Action::Call(call), pays);
    if run.load_over.run_until_cancelled(payment.end()).await.is_none() {
        payment.cancel(run);
    }
    let (height, outcome) = payment.end().await?;
    if outcome.status != TxStatus::Succeeded {
        run.expect(run.load_over.is_cancelled(), || format!("the list failed: {outcome:?}"));
        return Ok(None);
    }
    run.say(format!("Block {height}: the list lands."));
    let [reading_s, upload_s, paying_s] =
        [read - began, uploaded - read, run.now() - uploaded].map(|ms| f64::from(ms) / 1_000.0);
    Ok(Some(ListFigures { rows, reading_s, upload_s, paying_s }))
}

/// Whether a treasurer would run the command again, which sends only what is missing.
fn is_passing(error: &marrowgate_treasury::Error) -> bool {
    let marrowgate_treasury::Error::Client(error) = error else { return false };
    error.is_temporary() || matches!(error, marrowgate_client::Error::OutcomeUnknown { .. })
}

/// Runs a `stage` of the list again for as long as it fails in passing.
async fn persist<T, F>(run: &Run, stage: &str, attempt: impl Fn() -> F) -> anyhow::Result<T>
where
    F: Future<Output = Result<T, marrowgate_treasury::Error>>,
{
    loop {
        match attempt().await {
            Err(error) if is_passing(&error) => {
                run.say(format!("The list's {stage} stopped, and will be run again: {error}"));
                sleep(RESUME_PAUSE).await;
            }
            ended => return Ok(ended?),
        }
    }
}

/// Gives the list's order, and when its upload began.
async fn upload(
    run: &Run,
    client: &Client,
    reader: &Reader,
    listed: &Listed,
) -> anyhow::Result<(Order, Ms)> {
    let progress = |what| move |done, total| (run.news)(News::Progress { what, done, total });
    let read = || {
        let progress = progress("looking up the list");
        ListPlan::read(reader, "purchases", listed, SharedIds::Refuse, progress)
    };
    let plan = persist(run, "lookups", read).await?;
    let sender = Sender { client, signer: &run.operator, wait: Wait::FINAL };
    let began = run.now();
    persist(run, "upload", || plan.upload(sender, reader, progress("uploading the list"))).await?;
    Ok((plan.order().clone(), began))
}
