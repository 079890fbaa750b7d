# F2205: dropped zero pays a neighbour

**Found by** an independent, model-run test of the fixes of sheets and payments.

**How it showed.** A list pays member `1.1` what was meant for `1.10`, without a doubt. A housing co-op has a house and a flat as each id. A spreadsheet reads them as numbers, and saves 1.10 as 1.1, who is another member. `pay` should refuse an id that has such a twin.

**Cause.** crates/treasury/src/twins.rs plain: only leading zeros and case make twins, not the last zeros of a decimal, which spreadsheets drop too.

**Fix.** A number's twins now include its forms with more or fewer zeros at the end of its decimals, and `2.0` or `2,00` beside `2`. Lists, bank exports and sheets of changes share that rule. An id with decimals has too many spellings to look up, so the whole register is searched. Where both `1.1` and `1.10` are members, a list with only one of them must give the address.

**Test.** [`treasury/dropped_zero_pays_a_neighbour`](../../tests/regression/cases/treasury/dropped_zero_pays_a_neighbour.py).
