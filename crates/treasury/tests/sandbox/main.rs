//! The committed modules, run on the real ledger through the client's calls.

mod approvals;
mod ballots;
mod cash_outs;
mod chain;
mod daily;
mod dividends;
mod elections;
mod fifth_rules;
mod full_size;
mod giving_way;
mod guards;
mod heritage;
mod hold;
mod identity;
mod imports;
mod lapses;
mod late;
mod lists;
mod load;
mod moves;
mod record_dates;
mod secret;
mod upgrade;
