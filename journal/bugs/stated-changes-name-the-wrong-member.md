# F2710, F2711, F2713: a stated change names the wrong member, or a damaged id

**How it showed.** `readmit ID` brought back the later of two leavers who had had that id. A refusal of `rekey --lost` advised an id that was now a joiner's,
who then got the leaver's refund. `rename` took new ids that sheets refuse, and an address.

**Cause.** The new commands took an id to mean one person, and did not read ids as sheets do.

**Fix.** `readmit` asks for the address. `rekey --lost` says to readmit the leaver under a free id first. `rename` reads ids as sheets do.

**Test.** [`treasury/readmit_takes_the_last_holder`](../../tests/regression/cases/treasury/readmit_takes_the_last_holder.py),
[`treasury/lost_key_of_a_leaver_goes_to_a_joiner`](../../tests/regression/cases/treasury/lost_key_of_a_leaver_goes_to_a_joiner.py) and
[`treasury/rename_loads_a_damaged_id`](../../tests/regression/cases/treasury/rename_loads_a_damaged_id.py).
