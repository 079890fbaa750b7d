# F1403: "Stop it" also ends the removal of a lost phone

**Found by** an independent, model-run test of the console.

**How it showed.** A member was removing a lost phone, and stopped a replacement of keys by the board. The removal ended too, with no message, and the phone could go on paying.

**Cause.** An objection drops every waiting change, and the page lists only those of others.

**Fix.** Under rules 5 an objection spares its own key's requests. Under rules 4 the page says that the removal ends too.

**Test.** `web/test/devices.test.ts`, and the search in `crates/ledger/tests/ledger/members/thieves.rs`.
