# F2028: a bank's file has names beyond SEPA's letters

**Found by** a reading of the code, while the checks of SEPA were being added.

**How it showed.** `bank export` wrote each name as the details had it. A bank of SEPA need take only basic Latin letters, digits and a few signs, so it could refuse a file whose run was closed already.

**Cause.** Only ISO's schema was checked, which allows any character.

**Fix.** The names and addresses of a SEPA payment are transliterated by `deunicode` as the file is written, and one of which nothing is left is refused before the run is closed. The record keeps them as they were given. Refusing each accent would have stopped nearly every real file.

**Test.** `a_sepa_payment_has_only_sepas_letters` in `crates/treasury/tests/pain001.rs`.
