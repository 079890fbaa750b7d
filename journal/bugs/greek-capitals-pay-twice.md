# F184: Greek capitals pay twice

**Found by** an independent, model-run test of the clients.

**How it showed.** `transfer --id Μισθός` and then `--id ΜΙΣΘΟΣ` paid twice.

**Cause.** The fix of F73 kept Greek accents, which capitals drop.

**Fix.** A name's key has none.

**Test.** `names_that_look_alike_have_one_key_and_others_do_not` in `crates/payments/src/name.rs`, and `tests/regression/run F184`.

**Cost.** Greek words that differ only in an accent are one name.
