# F2336: move gives a member the sponsor

**Found by** an independent, model-run test of a treasurer's year.

**How it showed.** `move` gives a member the sponsor's address, which `import` refuses because their money would be stranded. The sponsor's address is printed by `treasury accounts`, and begins like every member's account. The treasurer pastes it into a `move`. No key can ever claim it, so the member's dividend pays other members' fees. From then on the usual whole sheet is refused too.

**Cause.** `move` lacked the check that `import` has for an account with the number 0.

**Fix.** It refuses such an address.

**Test.** [`treasury/move_gives_a_member_the_sponsor`](../../tests/regression/cases/treasury/move_gives_a_member_the_sponsor.py).
