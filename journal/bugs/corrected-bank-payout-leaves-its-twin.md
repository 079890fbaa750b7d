# F3042: a corrected payout by bank left the mistaken one to be approved

**How it showed.** A clerk corrected a new member's IBAN and proposed the dividend again. Both proposals then waited, with the same words and the same counts, so the board could approve the wrong account.

**Where it was found.** By following the manual of [payouts by bank](../bank-payouts.md), with the slips that a treasurer makes. No release had it.

**The fix.** The command refuses while another payout by bank with that id is pending, and names it.

**Tests.** `a_payout_reaches_the_banks_files_once_…` in `crates/cli/tests/nodes/treasury/bank_payouts.rs`.
