# F3161: a member can pay another cooperative's register through a gateway

**Cause.** Clients ask what a recipient is before they pay. The gateway said that there was no contract at any address but its own treasury's.

**Fix.** It also describes any other register or ballots. It remembers each answer for 10 s, so a crowd that pays one shop costs the node few reads.

**Test.** `a_member_cannot_strand_money_in_another_treasury_and_can_still_pay_in_a_halt`.
