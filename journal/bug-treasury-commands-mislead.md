# F101: treasury commands mislead

An independent, model-run test of the treasury, sheets and ballots found it.

**How it shows.** During a payout, dry runs pass payments that must fail. The last `approve`, run again, denies its payment. A second officer's approval is never sent. A leaver's statement omits their votes.

**Cause, as far as known.** In `crates/cli/src/commands/treasury`: `pay.rs` sees only the state before the payout, `govern.rs` looks only at pending proposals, `desk.rs` follows the other officer's call, and `report.rs` turns an address into an id only for present members.

**Test.** `known-bugs/cases/treasury/dry_run_blind_to_payout.py`, `known-bugs/cases/treasury/approve_rerun_denies_payment.py`, `known-bugs/cases/edges/approval_not_sent.py`, `known-bugs/cases/treasury/leaver_statement_drops_votes.py`, which `known-bugs/run F101` runs.

It is open, as there has been no time to try a fix.
