# F2732: `bank list` names a swapped member

**How it showed.** After two swapped addresses were corrected, `bank list` gave a cash-out to one member, and `statement` to the other.

**Cause.** The list printed the id of the row that had the address when it asked.

**Fix.** It asks the fund whose each doubtful request is, by the rule that statements use.

**Test.** [`treasury/bank_list_names_a_swapped_member`](../../tests/regression/cases/treasury/bank_list_names_a_swapped_member.py).
