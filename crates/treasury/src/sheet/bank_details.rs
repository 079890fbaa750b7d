//! Reads the members' bank details, as CSV or as an .xlsx workbook.

use std::collections::{HashMap, HashSet};

use super::records::{self, Record, Source};
use super::{BadRows, COLUMNS, Mistake, SheetErrors, id};
use crate::bank::{Account, Format};
use crate::pain001::BankAccount;
use crate::table::{Column, number};

const DETAIL_COLUMNS: [(&str, &[&str]); 4] = [
    COLUMNS[0],
    ("name", &["accountholder", "holder"]),
    ("iban", &[]),
    (
        "bic",
        &["swift", "bicswift", "swiftbic", "biccode", "swiftcode", "bicswiftcode", "swiftbiccode"],
    ),
];

/// Those for accounts in the United States.
const AMERICAN_COLUMNS: [(&str, &[&str]); 5] = [
    DETAIL_COLUMNS[0],
    DETAIL_COLUMNS[1],
    ("account", &["accountnumber", "accountno", "bankaccount", "bankaccountnumber"]),
    ("routing", &["routingnumber", "routingno", "aba", "abanumber", "abaroutingnumber"]),
    ("type", &["accounttype"]),
];

fn columns(headings: [Option<&str>; 4]) -> [Column<'_>; 4] {
    std::array::from_fn(|at| {
        let (name, also) = DETAIL_COLUMNS[at];
        Column { name, also, chosen: headings[at], is_optional: name == "bic" }
    })
}

/// Hands over the id of each row that has an account, but for numbers that a spreadsheet has rewritten.
pub fn each_id(
    source: Source<'_>,
    headings: [Option<&str>; 4],
    mut visit: impl FnMut(String),
) -> Result<(), SheetErrors> {
    let is_rewritten = |id: &str| id.ends_with(".0") && number::parse(id, None).is_ok();
    records::read(
        source,
        &columns(headings),
        |_| false,
        |record| {
            if let Ok(id) = record.cell(0).and_then(id::read)
                && record.cell(2) != Ok("")
                && !is_rewritten(&id)
            {
                visit(id);
            }
            Ok(())
        },
    )
}

/// Hands over the line, the id and the account of each row that has an account. Says whether any account's number
/// begins with 0.
pub(crate) fn each_account(
    source: Source<'_>,
    headings: [Option<&str>; 4],
    format: &Format,
    mut visit: impl FnMut(usize, String, Account),
) -> Result<bool, SheetErrors> {
    let is_american = matches!(format, Format::Nacha { .. });
    let account = |record: &Record<'_>, name: &str| {
        let bank = match record.cell(3)? {
            routing if is_american => &format!("{routing} {}", record.cell(4)?),
            bic => bic,
        };
        format.account(name, record.cell(2)?, bank).map_err(Mistake::BankAccount)
    };
    let has_account = |it: &Record<'_>| match is_american {
        true => account(it, "-").is_ok(),
        false => it.cell(2).is_ok_and(|number| format.account("-", number, "").is_ok()),
    };
    let (mut has_first_zero, mut as_numbers) = (false, BadRows::default());
    let take = |record: Record<'_>| {
        if record.row.is_decoration() || record.cell(2)?.is_empty() {
            return Ok(());
        } else if record.cell(0)?.is_empty() {
            return Err(Mistake::Empty("member"));
        }
        let (id, account) = (id::read(record.cell(0)?)?, account(&record, &record.text(1)?)?);
        has_first_zero |= account.number.starts_with('0');
        if record.is_bare_number(2) {
            as_numbers.add(record.line(), Mistake::AccountAsNumber);
        }
        visit(record.line(), id, account);
        Ok(())
    };
    if !is_american {
        return records::read(source, &columns(headings), has_account, take).map(|()| false);
    }
    let columns = std::array::from_fn::<_, 5, _>(|at| {
        let ((name, also), chosen) = (AMERICAN_COLUMNS[at], headings.get(at).copied().flatten());
        Column { name, also, chosen, is_optional: false }
    });
    records::read(source, &columns, has_account, take)?;
    // With no first zero at all, it is for the treasurer to say that none was lost.
    if has_first_zero { as_numbers.check().map(|()| true) } else { Ok(false) }
}

/// Fails if a row has an account but no id that can be read, since it may be anyone's.
pub fn require_legible_ids(
    source: Source<'_>,
    headings: [Option<&str>; 4],
) -> Result<(), SheetErrors> {
    let check = |record: Record<'_>| match (record.cell(0), record.cell(2)) {
        (Ok(""), _) | (_, Ok("")) => Ok(()),
        (cell, _) => cell.and_then(id::read).map(drop),
    };
    records::read(source, &columns(headings), |_| false, check)
}

/// Whether `id` has the form of a cash-out's reference, in which case does not matter.
fn is_reference(id: &str) -> bool {
    id.split_once('-').is_some_and(|(start, rest)| {
        start.len() == 8
            && start.bytes().all(|it| it.is_ascii_hexdigit())
            && rest.parse::<u64>().is_ok()
    })
}

/// The accounts of the `wanted` members who have a row. Nobody else's details are checked or kept.
/// The `headings` are those of the member, the name, the IBAN and the BIC, if not the usual.
pub fn read(
    source: Source<'_>,
    headings: [Option<&str>; 4],
    wanted: &HashSet<&str>,
) -> Result<HashMap<String, BankAccount>, SheetErrors> {
    let (mut accounts, mut lines, mut rewritten) = (HashMap::new(), HashMap::new(), Vec::new());
    let wanted_id = |record: &Record<'_>| {
        let id = record.cell(0).and_then(id::read).ok()?;
        let as_reference = is_reference(&id).then(|| id.to_ascii_uppercase());
        [Some(id), as_reference].into_iter().flatten().find(|id| wanted.contains(&**id))
    };
    let as_number = |id: &str| number::parse(id, None).ok().map(|it| it.value);
    let numbered = wanted.iter().filter(|id| number::is_digits(id));
    let by_number: HashMap<_, _> = numbered.filter_map(|&id| Some((as_number(id)?, id))).collect();
    let is_wanted = |record: &Record<'_>| wanted_id(record).is_some();
    records::read(source, &columns(headings), is_wanted, |record| {
        let Some(id) = wanted_id(&record) else {
            let cell = record.cell(0).unwrap_or_default();
            let id = as_number(cell).and_then(|it| by_number.get(&it)).map(|&id| id.to_owned());
            rewritten.extend(id.map(|id| (record.line(), cell.to_owned(), id)));
            return Ok(());
        };
        if let Some(first_line) = lines.insert(id.clone(), record.line()) {
            return Err(Mistake::RepeatedId { id, first_line });
        }
        if !record.cell(2)?.is_empty() {
            let account = BankAccount::new(&record.text(1)?, record.cell(2)?, record.cell(3)?);
            accounts.insert(id, account.map_err(Mistake::BankAccount)?);
        }
        Ok(())
    })?;
    let mut bad_rows = BadRows::default();
    for (line, cell, id) in rewritten.into_iter().filter(|(.., id)| !lines.contains_key(id)) {
        bad_rows.add(line, Mistake::RewrittenId { cell, id });
    }
    bad_rows.check().map(|()| accounts)
}
