//! A bank that knows only the files that it is given, and whose each account is.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use marrowgate_treasury::bank::{Format, Fund, Instruction, Returned};
use marrowgate_treasury::{Error, ListPlan, Listed, Member, Order, Payee};
use marrowgate_types::{Address, Amount, Params, Units, encode};
use quick_xml::events::Event;
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use super::{Each, Outcome, PEOPLE};
use crate::chain::Chain;

pub(super) const CENT: u128 = 10_000;

pub(super) fn block_on<T>(future: impl Future<Output = T>) -> T {
    tokio::runtime::Builder::new_current_thread().build().unwrap().block_on(future)
}

impl Fund for Chain {
    async fn view<T: BorshDeserialize>(
        &self,
        method: &str,
        input: &impl BorshSerialize,
    ) -> Result<T, Error> {
        let output = self.sandbox.view(self.treasury.fund, method, &encode(input));
        Ok(borsh::from_slice(&output.map_err(|it| Error::BadReply(it.to_string()))?).unwrap())
    }

    /// Those with seven shares pass for members of the first release.
    async fn each_holder(
        &self,
        mut visit: impl FnMut(Member, Option<u64>),
    ) -> Result<Option<u64>, Error> {
        for member in self.members() {
            let (_, numbers): (u64, Vec<Option<u64>>) =
                self.view(self.treasury.fund, "numbers", vec![member.address]);
            let number = numbers[0].filter(|_| member.shares != 7);
            visit(member, number);
        }
        Ok(Some(self.summary().revision))
    }

    async fn former_among(&self, addresses: &[Address]) -> Result<Vec<Address>, Error> {
        let former = self.register().former.into_iter().map(|it| it.address);
        Ok(former.filter(|it| addresses.contains(it)).collect())
    }

    async fn first_run(&self) -> Result<Units, Error> {
        Ok(Params::default().first_run_units())
    }
}

impl Chain {
    /// The plan of a list in which each id means whoever has it now.
    pub(super) fn list_as<'a>(&self, id: &str, listed: &'a Listed) -> ListPlan<'a> {
        let (revision, found): (u64, Vec<Payee>) =
            self.view(self.treasury.fund, "payees", (None::<Order>, Vec::from_iter(listed.ids())));
        let latest =
            found.into_iter().map(|it| if let Payee::Latest(it) = it { Payee::At(it) } else { it });
        ListPlan::new(id, listed, (revision, latest), Params::default().first_run_units()).unwrap()
    }
}

/// One of a person's accounts. Its last digit says whose it is.
pub(super) fn iban(person: usize, nth: usize) -> String {
    let account = 370_400_440_532_013_000 + (nth * 10 + person) as u128;
    format!("DE{:02}{account}", 98 - (account * 1_000_000 + 131_400) % 97)
}

pub(super) fn instruction(most_rows: u64) -> Instruction {
    let format = Format::Pain001 { is_third_version: most_rows == 2, address: None };
    let payer = format.account("Co-op", "NL91ABNA0417164300", "").unwrap();
    let most_total = Some(Amount(70_000 * CENT));
    Instruction {
        format,
        payer,
        currency: "EUR".into(),
        decimals: 6,
        day: None,
        most_rows,
        most_total,
    }
}

#[derive(Default)]
pub(super) struct Bank {
    /// What it has paid each person.
    pub(super) paid: Each<u128>,
    /// What it has not paid of each payout, and what each person would have got of that.
    pub(super) returned: Vec<(String, Returned, Each<u128>)>,
    files: BTreeMap<String, Vec<u8>>,
    references: BTreeMap<String, String>,
}

/// The text of each element with this name.
fn texts(xml: &[u8], name: &str) -> Vec<String> {
    let (mut reader, mut found, mut is_inside) =
        (quick_xml::Reader::from_reader(xml), Vec::new(), false);
    loop {
        match reader.read_event().unwrap() {
            Event::Start(tag) => is_inside = tag.name().as_ref() == name,
            Event::Text(text) if std::mem::take(&mut is_inside) => found.push(text.to_string()),
            Event::Eof => return found,
            _ => {}
        }
    }
}

impl Bank {
    /// Pays a file of the payout `of`, unless it has had that. With `luck` it may return any of it.
    pub(super) fn take(
        &mut self,
        of: &str,
        xml: &[u8],
        mut luck: Option<&mut ChaCha8Rng>,
    ) -> Outcome {
        let id = texts(xml, "MsgId").remove(0);
        if let Some(earlier) = self.files.insert(id.clone(), xml.into()) {
            return (earlier == xml).then_some(()).ok_or(format!("{id} is two files"));
        }
        let money = |name| {
            Vec::from_iter(texts(xml, name).iter().map(|it| Amount::from_coins(it, 6).unwrap().0))
        };
        let (amounts, accounts) = (money("InstdAmt"), texts(xml, "IBAN").split_off(1));
        let total = amounts.iter().sum::<u128>();
        assert_eq!(
            (money("CtrlSum")[0], &texts(xml, "NbOfTxs")[0]),
            (total, &amounts.len().to_string())
        );
        assert!(amounts.len() <= 3 && total <= 70_000 * CENT && !amounts.contains(&0));
        let mut fails = |chance| luck.as_mut().is_some_and(|it| it.random_bool(chance));
        let (is_rejected, mut whole) = (fails(0.2), [0; PEOPLE]);
        for ((reference, amount), account) in
            texts(xml, "EndToEndId").into_iter().zip(amounts).zip(accounts)
        {
            if let Some(other) = self.references.insert(reference.clone(), id.clone()) {
                return Err(format!("{reference} is in {other} and in {id}"));
            }
            let person = usize::from(account.as_bytes()[account.len() - 1] - b'0');
            *whole.get_mut(person).ok_or("the thief is paid")? += amount;
            if is_rejected {
            } else if fails(0.3) {
                let amounts = std::array::from_fn(|it| if it == person { amount } else { 0 });
                self.returned.push((
                    of.into(),
                    Returned::Row { reference, amount: Some(Amount(amount)) },
                    amounts,
                ));
            } else {
                self.paid[person] += amount;
            }
        }
        self.returned.extend(is_rejected.then(|| (of.into(), Returned::File(id), whole)));
        Ok(())
    }
}
