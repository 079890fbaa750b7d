//! A dividend that goes out as NACHA files, and the bank's own file of returns.

use super::*;

const DETAILS: &str = "Member,Name,Routing number,Account number,Account type\n\
    m00000,Ada,021000021,000123456,Checking\nm00001,Ben,322271627,98765,Savings\nm00002,Cy,,,\n";

/// What the bank sends back for the payment in `entry`, with a reason such as `99R03`.
fn answer(file: &str, entry: &str, reason: &str) -> String {
    let (heads, cents) = (Vec::from_iter(file.lines().take(2)).join("\n"), &entry[29..39]);
    format!("{heads}\n621{}\n7{reason}\n8220\n900000100000100000002{:024}{cents}\n", &entry[3..], 0)
}

#[test]
fn a_payout_is_written_as_nacha_files_and_only_a_true_return_is_credited() {
    let office = Office::on(Network::launch(1, 0, |_| ()));
    let all = Vec::from_iter(members(3).into_iter().map(|it| Member { shares: 1, ..it }));
    let treasury = office.create(&all);
    let dividend = format!(
        "treasury dividend {treasury} 30.03 --id d --bank details.csv --bank-rows 2 --new 2 --payer Co-op \
         --routing 091000019 --company-id 1234567890 --file-total 15"
    );
    office.write("details.csv", &DETAILS.replace(",021000021,000", ",21000021,"));
    office.refuses("ann", &dividend, "dropped its first zero");
    office.write("details.csv", &DETAILS.replace(",000", ","));
    office.refuses("ann", &dividend, "no account number begins with 0");
    office.run("ann", &format!("{dividend} --no-first-zeros --dry-run"));
    office.write("details.csv", DETAILS);
    office.refuses("ann", &dividend.replace("1234567890", "123"), "--company-id takes 10");
    office.refuses("ann", &format!("{dividend} --currency EUR"), "only USD");
    assert_eq!(office.run("ann", &dividend)["by_bank"], "20020000");
    let files = |out: &str| {
        let written =
            office.run("ann", &format!("treasury bank files {treasury} --id d --out {out}"));
        let read =
            |it: &Value| std::fs::read_to_string(office.dir().join(it["path"].as_str().unwrap()));
        Vec::from_iter(written["files"].as_array().unwrap().iter().map(|it| read(it).unwrap()))
    };
    let (texts, again) = (files("files"), files("again"));
    assert_eq!((texts.len(), &texts), (2, &again));
    let entry =
        |start| texts.iter().flat_map(|it| it.lines()).find(|it| it.starts_with(start)).unwrap();
    let ada = entry("622021000021000123456        0000001001");
    entry("63232227162798765            0000001001");

    let credit = format!("treasury bank return {treasury} --of d --report answer.ach --id r");
    for (text, why) in [
        (texts[0].clone(), "orders payments"),
        (answer(&texts[0], ada, "98C01"), "no return is named"),
        (answer(&texts[0], ada, "99R24"), "as a duplicate"),
        (answer(&texts[0], &ada.replace("0000001001", "0000001000"), "99R03"), "another amount"),
    ] {
        office.write("answer.ach", &text);
        office.refuses("ann", &credit, why);
    }
    office.write("answer.ach", &answer(&texts[0], ada, "99R03"));
    office.run("ann", &credit);
    office.refuses("ann", &credit.replace("--id r", "--id again"), "paid again already");
    assert_eq!(
        Vec::from_iter(all.iter().map(|it| office.balance(it.address).0)),
        [10_010_000, 0, 10_010_000]
    );
}
