# `cannot_pay` hid its cause

**How it showed.** A member with no coins got the same answer whether their allowance was spent or the sponsor was empty, though the remedies differ. Only the commands told them apart.

**Fix.** The code stays, since programs match on it. The message names the cause in a node's refusal, in both clients' own refusals, and in receipts from rules 6 on. Earlier rules' receipts cannot change.
Programs read `sponsor_limit` from the account's keys. A sponsor is not blamed if it would pay the fees and only the amount is too large.

**Test.** `a_member_who_cannot_pay_is_told_whether_the_allowance_or_the_sponsor_is_short` in `crates/ledger/tests/ledger/members.rs`.
