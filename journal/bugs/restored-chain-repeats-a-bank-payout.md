# F2880: a restored chain could repeat a payout that the bank has paid

**How it would show.** A dividend goes to the bank, and the chain is then restored from an older backup. Its id is free again, so the treasurer pays it again.

**Where it was found.** In the model of the [design](../bank-payouts.md), before the feature was built. No release had it.

**The safeguard.** A note is saved beside the record before any file is written. While the chain lacks a noted payout, the commands pay no dividend or list, and `bank put-back` pays it again under the same id and seal.

**Tests.** `treasury/restored_chain_repeats_a_bank_payout` on real nodes, and the stories of `crates/treasury/tests/model/bank.rs`, which fail without the safeguard.
