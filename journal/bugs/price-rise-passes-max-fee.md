# F1237: price rise passes max fee

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** A dividend costs its officer many times its printed greatest fee, if the price changes meanwhile.

docs/reference/treasury.md: the command "first prints the most that this can be". It works that out at the
price of the moment, and the signed call names no price. Here a rise from 1 to 100 is decided, and `chain
show` lists it, but it has yet to take effect. The officer's follower accepts the call, and its link to the
producer stalls for three seconds. With --control the rise has taken effect before the command begins.

**Cause.** The command takes today's price, and a transaction signs no greatest price.

**Fix.** The printed fee takes the highest price that is in force, decided or proposed. A change that is first proposed after the fee was printed, and takes effect before a block holds the call, can still pass it. Only a greatest price in the signed transaction would close that, and the format has none.

**Test.** [`ledger/price_rise_passes_max_fee`](../../tests/regression/cases/ledger/price_rise_passes_max_fee.py).
