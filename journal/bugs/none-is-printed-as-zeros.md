# F1213: none is printed as zeros

**Found by** an independent, model-run test of the SDK, ballots and the clients.

**How it showed.** `contract view` prints `00` for an option that is empty, which reads as the number zero.

The view gives the lowest bid, as an `Option<u32>`. The manual says that none is `null`. The command takes the
node's `"result": null` for a value that was not decoded, and prints its one byte in hexadecimal.
With --control the view gives `Some(0)`.

**Cause,** from reading the code. The API's `null` means both "none" and "not decoded".

**Fix.** `contract view` has the interface, and prints `null` where that describes the method. Other commands lack it, and print `null (the byte 00)`, which is true either way.

**Test.** [`contracts/none_is_printed_as_zeros`](../../tests/regression/cases/contracts/none_is_printed_as_zeros.py).
