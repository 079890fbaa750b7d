# F263: more look-alike ids pay twice

**Found by** an independent, model-run test of the clients and the treasury.

**How it shows.** Ids that differ only in `„“` or `«»` for straight quotation marks, in raised letters such as `1ᵉʳ`, or in Cyrillic `Ё` for Latin `Ë` are paid twice.

**Cause, as far as known.** The tables in `crates/treasury-types/src/name.rs` lack them, and `crates/cli/src/send/named.rs` does not look for the old likeness of a name without its spaces.

**Test.** `known-bugs/run F263`.

It is open, as there has been no time to try a fix.
