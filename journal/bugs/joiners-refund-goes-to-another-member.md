# F2190: joiners refund goes to another member

**Found by** an independent, model-run test of the fixes of sheets and payments.

**How it showed.** A joiner's cancelled cash-out is credited to another member, although the mistake about her is corrected. Zoe joins with her own address, but the sheet has it in Ben's row. She hands in 300 coins from it. The treasurer imports the right sheet with `--restore`, which moves Ben back and admits Zoe. The request is then cancelled, and her coins go to Ben, who never had her key.

**Cause.** The fix of F2025 let only a member who was *moved* to the request's address count as its owner, and so passed over a joiner who was added there.

**Fix.** Any present member who has the address counts, as before that fix. A row that was added there and removed again still does not.
So while a stale row of a member who has a new key is in the register, it draws her refund: the chain then holds just what it would after a true correction. A joiner who has left again is still passed over.

This rule has since been replaced: see [refunds in doubt](../refunds-in-doubt.md).

**Test.** [`treasury/joiners_refund_goes_to_another_member`](../../tests/regression/cases/treasury/joiners_refund_goes_to_another_member.py).
