# F1818: a leaver's statement omitted what was taken back

**Found by** an independent, model-run test of a cooperative's year.

**How it showed.** The board took back a leaver's 600 coins. Their statement showed the dividend as paid, and nothing else.

**Cause.** Only a present member's present account was searched.

**Fix.** The statement searches each account that the member has left under their present id, or under the one asked for. It shows a leaver's last
address and its balance.

**Test.** `tests/regression/cases/treasury/leavers_statement_omits_a_take_back.py`.

**Cost.** Every statement reads the list of former addresses.
