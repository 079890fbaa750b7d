//! What no honest office does, the units at their dearest, and ISO's schemas.

use std::path::Path;
use std::process::Command;

use marrowgate_treasury::bank::Instruction;
use marrowgate_treasury::{BankPart, Banked, Due, Member};
use marrowgate_types::Hash;

use super::*;

/// A treasury with its records, whose members have the ids `m0…` and in which `by_bank` tells who has an account.
struct Office {
    chain: Chain,
    records: Records,
    dir: TempDir,
    details: Details,
    instruction: Instruction,
}

impl Office {
    fn open(members: &[Member], by_bank: impl Fn(usize) -> bool) -> Self {
        let (chain, dir) = (Chain::with(members), tempfile::tempdir().unwrap());
        let records =
            Records::new(["a", "b"].map(|it| dir.path().join(it)), "chain", chain.treasury.fund, 6);
        let rows = members.iter().enumerate().filter(|it| by_bank(it.0));
        let rows =
            Vec::from_iter(rows.map(|(at, it)| format!("{},<Zoë> & Søn,{}\n", it.id, iban(at, 0))));
        let (csv, instruction) =
            (format!("member,name,iban\n{}", rows.concat()), instruction(100_000));
        let details = Details::read(
            Source::of(csv.as_bytes(), None),
            [None; 4],
            &instruction.format,
            rows.len() as u64,
        );
        Self { chain, records, dir, details: details.unwrap(), instruction }
    }

    fn of_three() -> Self {
        Self::open(
            &[0, 1, 2].map(|it| member(&format!("m{it}"), key(it, 0), 1 + it as u64)),
            |it| it > 0,
        )
    }

    fn draft(&self, id: &str, rows: Rows<'_>) -> Result<Record, BankError> {
        self.draft_after(id, rows, None)
    }

    fn draft_after(
        &self,
        id: &str,
        rows: Rows<'_>,
        earlier: Option<&Record>,
    ) -> Result<Record, BankError> {
        let request = Request { id, rows, details: &self.details, instruction: &self.instruction };
        let list =
            if let Rows::List(listed) = rows { Some(self.chain.list_as("", listed)) } else { None };
        let plans = (&self.chain.list_as("", self.details.ids()), list.as_ref());
        let record = block_on(request.draft(&self.chain, &self.records, plans, (earlier, 0)))?;
        self.records.keep(&record).map(|()| record)
    }

    fn dividend(&self) -> Record {
        self.draft("d", Rows::Dividend(Amount(2_400 * CENT), TERMS)).unwrap()
    }

    /// Uploads the rows of `payout` for an order that has been changed by `forge`.
    fn upload(&mut self, payout: &Payout, forge: impl FnOnce(&mut Banked)) -> Order {
        let plan = payout.plan(Params::default().first_run_units()).unwrap();
        let (mut order, treasury) = (plan.order().clone(), self.chain.treasury);
        let PaymentKind::Banked(banked) = &mut order.kind else { unreachable!() };
        forge(banked);
        let (honest, forged) =
            (borsh::to_vec(plan.order()).unwrap(), borsh::to_vec(&order).unwrap());
        let calls = plan.calls(treasury).map(|mut call| {
            call.input.splice(..honest.len(), forged.clone());
            (ANN, call)
        });
        self.chain.run::<()>(ANN, treasury.begin_list(&order));
        self.chain.run_all(calls);
        order
    }

    fn payout(&self, record: &Record) -> Payout {
        block_on(Payout::of(&self.chain, record)).unwrap()
    }

    fn pay(&mut self, payout: &Payout) -> Payment {
        let order = self.upload(payout, |_| ());
        self.chain.done(ANN, self.chain.paying(&order))
    }

    fn returns(&self, of: &str, returned: &[Returned]) -> Returns {
        block_on(Returns::find(&self.chain, &self.records, of, returned)).unwrap()
    }

    fn files(&self, id: &str) -> Vec<marrowgate_treasury::bank::WrittenFile> {
        block_on(write_files(
            &self.chain,
            (&self.records, &Restarts::NONE),
            (id, &BTreeMap::new()),
            &self.dir.path().join("out"),
        ))
        .unwrap()
    }
}

#[test]
fn the_fund_refuses_a_banks_part_or_a_return_that_is_not_its_own() {
    let mut office = Office::of_three();
    let payout = office.payout(&office.dividend());
    for forge in [|it: &mut Banked| it.bank.rows += 1, |it: &mut Banked| it.bank.total += Amount(1)]
    {
        let order = office.upload(&payout, forge);
        office.chain.refuses(
            ANN,
            office.chain.paying(&order),
            "the count and the total that the order states",
        );
    }
    let BankPart { seal, .. } = office.pay(&payout).order.kind.bank().unwrap();
    let other =
        office.payout(&office.draft("e", Rows::Dividend(Amount(600 * CENT), TERMS)).unwrap());
    let order = office.upload(&other, |it| it.bank.seal = seal);
    office.chain.refuses(ANN, office.chain.paying(&order), "another payout has this seal");

    let other_seal = office.pay(&other).order.kind.bank().unwrap().seal;
    let file = Returned::File(office.files("d")[0].id.to_string());
    let returns = office.returns("d", &[file]).in_coins("r");
    let order = office.upload(&returns, |it| {
        let Due::Returned(origin) = &mut it.due else { unreachable!() };
        (origin.seal, origin.from_pot) = (other_seal, Amount::ZERO);
    });
    office.chain.refuses(ANN, office.chain.paying(&order), "not one that the bank was to pay");
}

#[test]
fn a_record_that_moves_money_between_rows_or_has_been_edited_is_refused() {
    let mut office = Office::of_three();
    let honest = office.dividend();
    let [path, copy] = office.records.paths("d", honest.seal());
    let mut bytes = std::fs::read(&path).unwrap();
    for (paid, forged) in [(600, 601), (900, 899)].map(|it| (it.0 * CENT, it.1 * CENT)) {
        let at = bytes.windows(16).position(|it| it == paid.to_le_bytes()).unwrap();
        bytes[at..at + 16].copy_from_slice(&forged.to_le_bytes());
    }
    std::fs::write(&path, &bytes).unwrap();
    let forged = Record::open(&path, Hash::of(&bytes).0).unwrap();
    let order = office.upload(&office.payout(&forged), |_| ());
    assert!(matches!(
        block_on(verify(&office.chain, &order, &forged)),
        Err(BankError::OtherRows(_))
    ));

    let rows = Rows::Dividend(Amount(2_400 * CENT), TERMS);
    let again = [&honest, &forged]
        .map(|it| office.draft_after("d", rows, Some(it)).unwrap().seal() == it.seal());
    assert_eq!(again, [true, false], "a rerun takes over only the record that it would have made");
    std::fs::write(&path, &bytes).unwrap();

    assert_eq!(office.records.open("d", honest.seal()).unwrap().header(), honest.header());
    std::fs::remove_file(copy).unwrap();
    assert!(matches!(office.records.open("d", honest.seal()), Err(BankError::Damaged(_))));
}

#[test]
fn an_order_that_gives_coins_to_another_member_than_its_record_is_refused() {
    let members = [0, 1, 2].map(|it| member(&format!("m{it}"), key(it, 0), 1));
    let [mut office, other] = [0, 1].map(|in_coins| Office::open(&members, |it| it != in_coins));
    let record = office.dividend();
    let honest = office.upload(&office.payout(&record), |_| ());
    block_on(verify(&office.chain, &honest, &record)).unwrap();
    let forged =
        office.upload(&other.payout(&other.dividend()), |it| it.bank = honest.kind.bank().unwrap());
    let refusal = block_on(verify(&office.chain, &forged, &record));
    assert!(matches!(refusal, Err(BankError::OtherRows(_))));
}

#[test]
fn no_record_is_made_of_what_a_bank_cannot_pay() {
    let mut office = Office::of_three();
    let refusal = |office: &Office, id, amount| {
        office.draft(id, Rows::List(&listed([("m1", [amount, 0, 0], "")]))).unwrap_err().to_string()
    };
    assert!(refusal(&office, "l", CENT + 1).contains("more decimal places"));
    assert!(refusal(&office, "l", 70_001 * CENT).contains("more than one payment or one file"));
    assert!(refusal(&office, "l", 0).contains("nobody in the bank details"));
    assert!(refusal(&office, "Tax", CENT).contains("name of a pot"));
    office.instruction.payer.number = "CH9300762011623852957".into();
    assert!(refusal(&office, "l", CENT).contains("postal address"));
}

#[test]
fn the_dearest_payouts_and_returns_stay_within_their_units() {
    let members =
        Vec::from_iter(members(1_500, 64).into_iter().map(|it| Member { shares: 1 << 60, ..it }));
    let (note, terms) = ("n".repeat(100), Terms { minimum: Amount(1), ..TERMS });
    let list =
        listed(members.iter().map(|it| (&*it.id, [(1 << 100) + CENT, 1 << 99, 1 << 99], &*note)));
    for one_in in [1, 150] {
        let mut office = Office::open(&members, |it| it % one_in == 0);
        office.instruction.most_total = None;
        for (id, rows) in
            [("d", Rows::Dividend(Amount(10u128.pow(18)), terms)), ("l", Rows::List(&list))]
        {
            office.pay(&office.payout(&office.draft(id, rows).unwrap()));
            let returns = office.returns(id, &[Returned::File(office.files(id)[0].id.to_string())]);
            assert_eq!(office.pay(&returns.in_coins(&format!("r{id}"))).paid, returns.total());
        }
    }
}

#[test]
#[ignore = "needs xmllint, and the schemas in the folder $ISO20022_SCHEMAS: see docs/internals/testing.md"]
fn a_payouts_file_is_valid_by_its_schema() {
    let folder = std::env::var("ISO20022_SCHEMAS").expect("set ISO20022_SCHEMAS");
    for (most_rows, number) in [(2, "03"), (3, "09")] {
        let mut office = Office::of_three();
        office.instruction = instruction(most_rows);
        office.pay(&office.payout(&office.dividend()));
        let path = office.files("d").remove(0).path.unwrap();
        let (xml, schema) =
            (std::fs::read_to_string(&path).unwrap(), format!("pain.001.001.{number}.xsd"));
        let is_valid = |xml: String| {
            std::fs::write(&path, xml).unwrap();
            let mut xmllint = Command::new("xmllint");
            xmllint.args(["--noout", "--schema"]).args([&Path::new(&folder).join(&schema), &path]);
            xmllint.output().unwrap().status.success()
        };
        assert!(is_valid(xml.clone()), "{xml}");
        for (right, wrong) in [
            ("<IBAN>DE", "<IBAN>D"),
            (">6<", ">6,00<"),
            ("\"EUR\"", "\"EURO\""),
            ("<EndToEndId>", "<EndToEndId>more-than-thirty-five-"),
            ("1970-01-01<", "01.01.1970<"),
            ("<PmtMtd>TRF</PmtMtd>", ""),
        ] {
            assert!(!is_valid(xml.replace(right, wrong)), "{wrong}");
        }
    }
}
