//! `marrowgate treasury`.

mod accounts;
mod agenda;
mod amend;
mod ballot;
mod ballot_record;
mod ballot_words;
mod bank;
mod bank_doubts;
mod bank_export;
mod bank_files;
mod bank_lost;
mod bank_payees;
mod bank_payout;
mod bank_report;
mod bank_return;
mod books;
mod cash_out;
mod changes;
mod cost;
mod desk;
mod govern;
mod in_line;
mod invite;
mod list;
mod list_rows;
mod losses;
mod motions;
mod notes;
mod old_keys;
mod overlaps;
mod pay;
mod pot;
mod record_date;
mod report;
mod rescue;
mod reserve;
mod restate;
mod review;
mod roster;
mod rows;
mod sheet;
mod sheet_file;
mod slips;
mod staff;
mod stream;
mod table_file;
mod trial;
pub(super) mod trustee;
mod unclaimed;
mod undo;
mod year;

use anyhow::Context;

pub(super) use self::desk::await_what_was_read;
use crate::{Global, show};

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(subcommand)]
    command: Command,
    /// Also print units, tips and blocks. JSON always has them
    #[arg(long, global = true)]
    verbose: bool,
    /// The folder with the private records of payouts by bank [default: bank-records]
    #[arg(long, global = true, env = "MARROWGATE_RECORDS", value_name = "FOLDER")]
    records: Option<std::path::PathBuf>,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Deploy a treasury and load its members, with you as its officer
    Create(sheet::Create),
    /// Make the register equal to a sheet, or change only the rows that it has
    Import(sheet::Import),
    /// Print the register as CSV
    Members(roster::Args),
    /// Keep the register as it is now, for later dividends and ballots
    RecordDate(record_date::Args),
    /// Share an amount among the members by their shares
    Dividend(Box<pay::Dividend>),
    /// Pay each member the amount that a list gives them
    Pay(Box<list::Pay>),
    /// Remove a list that was uploaded and will not be paid
    Discard(list::Discard),
    /// Give every member the same amount, so that they can pay fees
    Grant(pay::Grant),
    /// Pay one address from the treasury
    Withdraw(pay::Withdraw),
    /// Put coins into a pot, or free them
    Pot(pot::Args),
    /// Hand in your coins as a member, to be paid to your bank account
    CashOut(cash_out::Args),
    /// Write payouts and cash-outs as files for the bank, and credit what it returns
    Bank(bank::Args),
    /// Print every row of a dividend or a list as CSV
    Export(rows::Export),
    /// Print every deposit and payment as CSV, with names, approvers and balances. It needs an archive
    Books(year::Args),
    /// Print what each member got from dividends and lists as CSV, for tax slips
    Totals(year::Args),
    /// Print each member's part of every dividend and list as CSV, for their statements
    Statements(year::Args),
    /// Open a ballot or an election, vote in it, close it and tally it
    Ballot(ballot::Args),
    /// Appoint the trustees of secret ballots, or show how far they are
    Trustees(trustee::BoardArgs),
    /// List what waits for more approvals
    Proposals(govern::Proposals),
    /// Approve another officer's proposal
    Approve(govern::Approve),
    /// Take back your approval of a proposal
    Revoke(govern::Revoke),
    /// Replace the officers
    Officers(amend::SetOfficers),
    /// Give members other ids. They stay the same people
    Rename(restate::Rows),
    /// Give members who have lost a key their new address, or `new` for a new account
    Rekey(restate::Rekey),
    /// Give members their right address, in place of one that was never theirs
    Correct(restate::Correct),
    /// Bring back a member who has left
    Readmit(restate::Readmit),
    /// The same as `rekey`, for one member
    Move(restate::Move),
    /// Move shares from one member to another
    MoveShares(changes::MoveShares),
    /// Name a clerk, who can propose, or a registrar, who also makes the day's changes alone
    Appoint(staff::Appoint),
    /// Take a clerk or a registrar off the staff
    Dismiss(staff::Dismiss),
    /// Give a member the rows of dividends and ballots that an upgrade left unknown. See docs/upgrading.md
    Link(amend::Link),
    /// Print a link for each member who has no key, with which they claim their account
    Invite(invite::Invite),
    /// Put your own money towards members' fees
    Sponsor(accounts::Sponsor),
    /// Set how much of each member's fees the sponsor pays
    Allowance(accounts::Allowance),
    /// Stop links from working
    Void(accounts::Void),
    /// Give a member's account a new key, or an heir's, unless the member objects in time
    ReplaceKey(accounts::ReplaceKey),
    /// Move into the treasury the money of accounts whose invitations have expired unused
    TakeBack(accounts::TakeBack),
    /// Show how many accounts are claimed, the sponsor's money and the batches of invitations
    Accounts(books::ReadArgs),
    /// Stop a running payout or tally, whoever sent it. Enough officers must each run this
    Stop(rescue::Stop),
    /// Move money that was sent to the register or the ballots into the treasury
    Recover(rescue::Recover),
    /// After the chain has lost blocks, say that what the bank paid is put back, so that the treasury pays again
    Reconcile(desk::SendArgs),
    /// Show a treasury's money, register, officers, dividends and ballots
    Show(report::Show),
    /// Show a member's balance, shares, dividends and votes
    Statement(report::Statement),
}

/// These commands print links, bank details and what members hold. A shell makes the file that they go to.
fn close_redirected_output() {
    let output = std::os::fd::AsFd::as_fd(&std::io::stdout()).try_clone_to_owned();
    let file = output.map(std::fs::File::from).ok();
    if let Some(file) = file.filter(|it| it.metadata().is_ok_and(|it| it.is_file()))
        && let Err(error) = marrowgate_disk::close_to_others(&file)
    {
        eprintln!("warning: other users can read the file that this output goes to ({error})");
    }
}

pub(crate) async fn run(args: Args, global: &Global) -> anyhow::Result<()> {
    global.is_verbose.get_or_init(|| args.verbose);
    close_redirected_output();
    args.records.into_iter().for_each(|it| _ = global.bank_records.set(it));
    let ran = match args.command {
        Command::Create(args) => sheet::create(args, global).await,
        Command::Import(args) => sheet::import(args, global).await,
        Command::Members(args) => roster::run(args, global).await,
        Command::RecordDate(args) => record_date::run(args, global).await,
        Command::Statements(args) => year::statements(args, global).await,
        Command::Dividend(args) => pay::dividend(*args, global).await,
        Command::Pay(args) => list::pay(*args, global).await,
        Command::Discard(args) => list::discard(args, global).await,
        Command::Grant(args) => pay::grant(args, global).await,
        Command::Withdraw(args) => pay::withdraw(args, global).await,
        Command::Pot(args) => pot::run(args, global).await,
        Command::CashOut(args) => cash_out::run(args, global).await,
        Command::Bank(args) => bank::run(args, global).await,
        Command::Export(args) => rows::export(args, global).await,
        Command::Books(args) => year::books(args, global).await,
        Command::Totals(args) => year::totals(args, global).await,
        Command::Ballot(args) => ballot::run(args, global).await,
        Command::Trustees(args) => trustee::run_for_board(args, global).await,
        Command::Proposals(args) => govern::proposals(args, global).await,
        Command::Approve(args) => govern::approve(args, global).await,
        Command::Revoke(args) => govern::revoke(args, global).await,
        Command::Officers(args) => amend::set_officers(args, global).await,
        Command::Rename(args) => restate::run(args, restate::Reason::Rename, global).await,
        Command::Rekey(args) => restate::rekey(args, global).await,
        Command::Correct(args) => restate::correct(args, global).await,
        Command::Readmit(args) => restate::readmit(args, global).await,
        Command::Move(args) => restate::move_member(args, global).await,
        Command::MoveShares(args) => changes::move_shares(args, global).await,
        Command::Appoint(args) => staff::appoint(args, global).await,
        Command::Dismiss(args) => staff::dismiss(args, global).await,
        Command::Link(args) => amend::link(args, global).await,
        Command::Invite(args) => invite::invite(args, global).await,
        Command::Sponsor(args) => accounts::sponsor(args, global).await,
        Command::Allowance(args) => accounts::allowance(args, global).await,
        Command::Void(args) => accounts::void(args, global).await,
        Command::ReplaceKey(args) => accounts::replace_key(args, global).await,
        Command::TakeBack(args) => accounts::take_back(args, global).await,
        Command::Accounts(args) => accounts::show(args, global).await,
        Command::Stop(args) => rescue::stop(args, global).await,
        Command::Recover(args) => rescue::recover(args, global).await,
        Command::Reconcile(send) => losses::reconcile(send, global).await,
        Command::Show(args) => report::show(args, global).await,
        Command::Statement(args) => report::statement(args, global).await,
    };
    match global.stale_age_ms() {
        Some(age_ms) => ran.with_context(|| {
            format!(
                "the node's state is {} old, so this may be out of date",
                show::duration(age_ms)
            )
        }),
        None => ran,
    }
}
