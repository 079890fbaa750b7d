# F2029: a repeated slip refunds another member

**Found by** an independent, model-run test of the commands and the console.

**How it showed.** Two mistaken imports gave a member's old address to the same other member. Although both were corrected, her returned cash-out went to him.

**Cause.** `came_back_to` took any giving-up of the address for proof that it had been his, even one after the request.

**Fix.** The comparison of revisions is gone. The fund asks the register's record of handovers whether he had left the address before the request. Paying only the member whom the request recorded was the other choice, but during a mistaken import that is the wrong member.

This rule has since been replaced: see [refunds in doubt](../refunds-in-doubt.md).

**Test.** [`treasury/repeated_slip_refunds_another_member`](../../tests/regression/cases/treasury/repeated_slip_refunds_another_member.py).
