# F2316: a rounded card number doubles a member

**Found by** an independent, model-run test of several years of a cooperative.

**How it showed.** A spreadsheet saved an id of 16 digits with a 0 in place of the last, and `import --changes` admitted it as a joiner.

**Cause.** The search for other spellings of a member's id knew nothing of a spreadsheet's 15 digits.

**Fix.** It now also tries each long number cut off and rounded to 15 digits. Such a row needs `new` or an address.

**Test.** [`treasury/rounded_card_number_doubles_a_member`](../../tests/regression/cases/treasury/rounded_card_number_doubles_a_member.py).
