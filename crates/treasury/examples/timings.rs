//! Times a treasury's life through the Rust client, on a new random sheet, and checks every answer.
//!
//! `cargo run --release -p marrowgate-treasury --example timings -- API KEY_FILE MEMBERS`
//!
//! It leaves the dividend `paid` and the closed ballot `spare`, for timing other interfaces.

use std::error::Error;
use std::time::Instant;

use marrowgate_client::api::{CallRequest, Level, TxStatus};
use marrowgate_client::{Client, Signer, Wait};
use marrowgate_treasury::{
    self as treasury, Member, Question, Reader, Sender, Tally, Treasury, Who, on,
};
use marrowgate_types::{Action, Amount, Call, Hash, SecretKey, encode};

const LOOKUPS: usize = 200;
const CHOICES: u64 = 5;
const DIVIDEND: Amount = Amount(987_654_321_987);

type Result<T> = std::result::Result<T, Box<dyn Error>>;

struct Person {
    key: SecretKey,
    member: Member,
    choice: Option<u8>,
}

/// Ids take 7 to 63 bytes, shares span nine orders of magnitude, and five in six vote.
fn person(run: Hash, index: usize) -> Person {
    let Hash(seed) = Hash::of(&encode(&(run, index as u64)));
    let draw = u64::from_le_bytes(seed.as_chunks().0[0]);
    let key = SecretKey::from_seed(seed);
    let id = format!("{}{index:07}", "ø".repeat(usize::from(seed[8] % 29)));
    let shares = 1 + (draw >> (34 + seed[9] % 30));
    let choice = Some(draw % (CHOICES + 1)).filter(|&it| it < CHOICES).map(|it| it as u8);
    Person { member: Member { id, address: key.address(), shares }, key, choice }
}

async fn timed<T>(name: &str, work: impl Future<Output = T>) -> T {
    let start = Instant::now();
    let done = work.await;
    println!("{name:24} {:.2?}", start.elapsed());
    done
}

async fn lookups(name: &str, people: &[Person], check: impl AsyncFn(&Member)) {
    let mut times = Vec::new();
    for person in (0..LOOKUPS).map(|n| &people[n * 2_654_435_761 % people.len()]) {
        let start = Instant::now();
        check(&person.member).await;
        times.push(start.elapsed());
    }
    times.sort();
    println!("{name:24} median {:.2?}, worst {:.2?}", times[LOOKUPS / 2], times[LOOKUPS - 1]);
}

async fn send(sender: Sender<'_>, action: Action) -> Result<Vec<u8>> {
    let info = sender.client.send(&sender.signer.sign(action)?, sender.wait, |_| {}).await?;
    assert_eq!(info.failure, None);
    Ok(info.output.unwrap_or_default().0)
}

async fn call(sender: Sender<'_>, call: Call) -> Result<Vec<u8>> {
    let is_approval = call.method == "propose";
    let basis = CallRequest::new("basis", Vec::new());
    let basis = sender.client.at(Level::Confirmed).view(call.contract, &basis).await?.output;
    let call = if is_approval { on(call, borsh::from_slice(&basis)?) } else { call };
    send(sender, Action::Call(call)).await
}

fn sheet(people: &[Person]) -> Vec<Member> {
    people.iter().map(|person| person.member.clone()).collect()
}

#[tokio::main]
async fn main() -> Result<()> {
    let [_, api, key, count] = &std::env::args().collect::<Vec<_>>()[..] else {
        return Err("give a node's address, a key file and a number of members".into());
    };
    let client = &Client::new(api)?;
    let signer = &client.signer(marrowgate_keyfile::read(key.as_ref())?).await?;
    let (sender, count) = (Sender { client, signer, wait: Wait::FINAL }, count.parse()?);
    let run = Hash(marrowgate_keyfile::generate().seed());
    let mut people: Vec<_> = (0..count).map(|index| person(run, index)).collect();

    let treasury = timed("create", treasury::create(sender, &sheet(&people), |_, _| {})).await?;
    println!("{:24} {}", "treasury", treasury.fund);
    for (index, changed) in people.iter_mut().enumerate().step_by(100) {
        let Person { key, member, .. } = person(run, count + index);
        (changed.key, changed.member) = (key, Member { id: changed.member.id.clone(), ..member });
    }
    let members = sheet(&people);
    timed("import, 1% moved", async {
        let sheet = treasury::Roster::of(&members)?.into();
        let plan =
            treasury::plan_import(client, treasury, &sheet, &[], treasury::Vouched::ALL, |_, _| ())
                .await?;
        treasury::import(sender, treasury, &plan.expect("members have moved"), |_, _| {}).await
    })
    .await?;
    dividend(sender, treasury, &people).await?;
    ballot(sender, treasury, &people).await
}

async fn dividend(sender: Sender<'_>, treasury: Treasury, people: &[Person]) -> Result<()> {
    let (client, reader) = (sender.client, Reader::new(sender.client, treasury));
    let total: u128 = people.iter().map(|person| u128::from(person.member.shares)).sum();
    let part = |member: &Member| Amount(DIVIDEND.0 * u128::from(member.shares) / total);
    let mut members = sheet(people);
    members.sort_by(|a, b| a.id.cmp(&b.id));

    send(sender, Action::Transfer { to: treasury.fund, amount: DIVIDEND }).await?;
    timed("dividend", call(sender, treasury.dividend("paid", DIVIDEND, people.len() as u64)))
        .await?;
    for _ in 0..3 {
        let rows = timed("export", reader.rows("paid")).await?;
        let expected = members.iter().map(|it| (&*it.id, it.address, it.shares, part(it)));
        assert!(rows.rows().map(|it| (it.id, it.address, it.shares, it.portion.paid)).eq(expected));
    }
    lookups("view", people, async |member| {
        let found = reader.member(&Who::Id(member.id.clone())).await.unwrap();
        assert_eq!(found.as_ref(), Some(member));
    })
    .await;
    lookups("statement", people, async |member| {
        let lines = reader.statement(&Who::Address(member.address)).await.unwrap();
        assert_eq!(lines[0].row.as_ref().map(|row| row.amount), Some(part(member)));
    })
    .await;
    let genesis = client.genesis().await?;
    lookups("proof", people, async |member| {
        let proven = client.verified_balance(member.address, genesis).await.unwrap();
        assert_eq!(proven.balance, part(member));
    })
    .await;
    Ok(())
}

async fn ballot(sender: Sender<'_>, treasury: Treasury, people: &[Person]) -> Result<()> {
    let (count, fees) = (people.len() as u64, Amount(10_000));
    send(
        sender,
        Action::Transfer { to: treasury.fund, amount: Amount(fees.0 * u128::from(count)) },
    )
    .await?;
    call(sender, treasury.grant("fees", fees, count)).await?;
    let choices = (0..CHOICES).map(|choice| choice.to_string()).collect();
    let question = Question { text: "Which?".into(), choices, closes_ms: None };
    let chain = sender.client.genesis().await?.chain();
    let voters = || people.iter().filter_map(|person| Some((person, person.choice?)));
    for id in ["tallied", "spare"] {
        call(sender, treasury.open_ballot(id, &question)).await?;
        let vote = |(person, choice): (&Person, u8)| {
            Signer::new(chain, person.key.clone()).sign(Action::Call(treasury.vote(id, choice)))
        };
        let votes = voters().map(vote).collect::<std::result::Result<Vec<_>, _>>()?;
        let outcomes = timed("votes", sender.client.send_all(&votes, sender.wait, drop)).await?;
        assert!(outcomes.iter().all(|outcome| outcome.status == TxStatus::Succeeded));
        call(sender, treasury.close_ballot(id)).await?;
    }
    let output = timed("tally", call(sender, treasury.tally("tallied", count))).await?;
    let mut shares = vec![0; CHOICES as usize];
    voters().for_each(|(it, choice)| shares[usize::from(choice)] += u128::from(it.member.shares));
    assert_eq!(borsh::from_slice::<Tally>(&output)?.shares, shares);
    println!("{:24} {shares:?}", "shares by choice");
    Ok(())
}
