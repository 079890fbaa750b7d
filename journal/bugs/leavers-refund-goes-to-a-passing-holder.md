# F2192: leavers refund goes to a passing holder

**Found by** an independent, model-run test of the fixes of sheets and payments.

**How it showed.** A leaver's cancelled cash-out is credited to a member who had her account only by an undone import. Ada has left with 600 coins in her account. A sheet gives Ben that account by mistake, and she hands the coins in. The treasurer imports the right sheet with `--restore`, and cancels the request. Ben gets her coins.

**Cause.** contracts/register/src/members.rs: only move_back returns a leaver's address; an import's undoing leaves FORMER naming the passing holder, so Found::owner finds no other holder.

**Fix.** As for F2191: see [refunds in doubt](../refunds-in-doubt.md). The leaver also gets her address back, by the fix of F2193.

**Test.** [`treasury/leavers_refund_goes_to_a_passing_holder`](../../tests/regression/cases/treasury/leavers_refund_goes_to_a_passing_holder.py).
