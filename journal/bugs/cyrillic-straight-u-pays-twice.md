# F429: an id with a Cyrillic straight U is paid beside its Latin twin

**Found by** an independent, model-run test of the treasury.

**How it showed.** `MAҮ-2027`, with the Cyrillic `Ү`, was paid after `MAY-2027`.

**Cause.** The fix of F343 keeps `Ү` apart from `У`, since Mongolian words differ by them, and `У` is the twin of `Y`.

**Why no table fixes it.** Ids are compared by one skeleton each, so two letters that equal a third equal each other. Joining `Ү` to `Y` brings back F343, in which a payment was called paid and never made,
and parting `У` from `Y` would let a far commoner pair through.

**Fix.** A new name is [plain ASCII](../payment-names.md), in the commands and in the fund, so the second id is refused. `tests/regression/run F429` is the test.
The plain twin of such an id that an earlier release paid is still another name, as docs/reference/limits.md says.
