# F3252: A leaver's dividend goes to the member whose key stood in his row

**Found by** a model-run test of 0.6.0.

**How it showed.** Bob left after the record date, and `correct` then gave his address to Ann. She got both parts.

**Cause.** Taking a leaver's address noted no move, so the payout never looked at that row again.

**Fix.** The register notes it, and the fund refuses a row whose address is another's, or is a lost key. Before an approval the command checks the rows too, which covers rules 6 and the corrections made under them.

**Test.** `members/leavers_dividend_reaches_another_member`, on rules 6 and 7, and `a_leavers_part_is_not_paid_to_the_member_whose_address_it_has_proved_to_be`.
