# F1113: one request deletes all histories

**Found by** an independent, model-run test of the record of clients' requests.

**How it showed.** One unsigned GET of the history of a certain address made an archive delete its index by account. After a second one, every history answered 503 for a minute.

**Cause.** A contract's events were kept among accounts' payments, under an address that is a hash of the contract's. A history read an event as a payment, and any row that did not decode counted as damage. The rows of lines and of large payouts shared the accounts' keys too.

**Fix.** Every key of the index's tree begins with a byte for its kind. A request has the index made again only if it meets a failed checksum or hash. A row that cannot be decoded fails that request alone.

**Test.** `tests/regression/run F1113`, and `the_first_byte_of_a_key_tells_its_kind_whatever_the_address` in the index.

**Cost.** An archive makes its index by account again after the upgrade. Histories, events and books answer 503 until it has run the chain. One that lacks a block [converts its index](upgrade-destroys-an-index-over-a-gap.md) instead.
