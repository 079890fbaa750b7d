# F2045: a refund goes to a later period's allowance

**Found by** reading the code.

**How it showed.** A sponsored call waited into the member's next period. Its refund was then taken off what that period had spent, so the sponsor paid more in it than the allowance.

**Cause.** An account kept one sum, and not when its period began.

**Fix.** Under rules 5 it keeps that, and what the period has prepaid by topping up earlier calls. An earlier call's refund gives the allowance no more than that. The coins always went back to the sponsor.

**Test.** `members::a_refund_gives_the_present_period_only_what_that_has_prepaid` in the ledger.
