# F1810: a joiner got an account that another member had claimed

**Found by** an independent, model-run test of a cooperative's year.

**How it showed.** The account of a pending `move … new` was invited and claimed. The move lapsed, the next joiner got that account, and the first
member spent his dividend.

**Cause.** `invite` and `replace-key` took any account, even one that the register had never had. Such an account is free again once its proposal
lapses.

**Fix.** Both refuse an account that no member has had. `move` and `import --changes` also number new accounts above all that were ever invited, since
0.4.0 may have invited one.

**Test.** `tests/regression/cases/treasury/joiner_gets_a_claimed_account.py`, and `old_invitation_reaches_a_joiner.py` beside it.

**Cost.** One more request for each change that gives an account. A whole sheet still takes the lowest numbers that the register never had, because
its approvers and its resumption must work out the same ones. It is refused if one has been claimed.
One that 0.4.0 invited in this way, and that is still unclaimed, can be given out while its link works.
