# F1238: price rise sends what cannot pay

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** After a rise of the price, a payment that its sender cannot pay for is sent, and its outcome is "unknown".

docs/reference/clients.md says that with too low a balance a client sends nothing. Its first look takes the
genesis's price. Here the price is 100, and a sender leaves 100 base units for the fee. With --control the
genesis has that price.

**Cause.** `find_shortage` takes the genesis's price for its first look.

**Fix.** Both clients take the price as of the block whose balance they have read. They remember it, so that costs a further request only when a block has come.

**Test.** [`ledger/price_rise_sends_what_cannot_pay`](../../tests/regression/cases/ledger/price_rise_sends_what_cannot_pay.py).
