# F3257: A dividend by bank that is stopped and paid again takes a new record date

**Found by** a model-run test of 0.6.0.

**How it showed.** The same command drafted a new record from today's register, so a leaver went unpaid.

**Cause.** Each draft of such a dividend went by the present register.

**Fix.** A draft goes by the record date of the latest upload with its id, which the fund of rules 7 accepts. On rules 6 the command refuses.

**Test.** `members/stopped_bank_dividend_moves_its_record_date`, on rules 6 and 7, and the model in `crates/treasury/tests/model/bank.rs`.
