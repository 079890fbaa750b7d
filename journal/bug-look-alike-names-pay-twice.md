# F73: look-alike names paid twice

**Found by** an independent, model-run test of the API, the clients and the commands.

**How it showed.** `Straße` and `STRASSE`, a final sigma, a dotless i or a ligature each made a second payment.

**Cause.** `likeness` lowers letter by letter, with no case folding and no compatibility forms.

**Fix.** A name's key is its `likeness` under Unicode's case folding and NFKD, from `caseless` and `unicode-normalization` at
pinned versions. For most names that is the key of earlier releases. Where it is not, the command first looks at the old nonce.
Looking is not enough, since an old payment may be pending, or an old command may run later. So it uses that nonce up with a
transfer of nothing, and pays once that is final. My first version folded whole words, and a test of every letter against its
capital found eleven Greek ones that differed.

**Test.** `a_name_pays_once_in_any_spelling_and_with_any_release` in `crates/cli/tests/nodes/api/payments.rs`, and the tests of
`crates/cli/src/send/named.rs`.

**Cost, and what is left.** A name with such a letter, or with an accent on a Greek or Cyrillic one, costs a second fee and one
more block, even with `--wait none`. What an earlier release paid as `Straße` is found only under that spelling. Spaces still
count, since the chain does not keep the earlier spelling.

**In the treasury** the fund and the ballots compare a `skeleton` of each id and choice, without spacing, capitals, ligatures or styled letters, and the move to rules 3 enters every
old id again. Full NFKC was tried first, and made the fund 276 KB, which is over the limit of a module. So the contracts have a smaller table than the command, and half-width katakana, for one, still
differ there. `known-bugs/cases/treasury/lookalike_ids_pay_twice.py` and `no_new_id_may_look_like…` in `crates/treasury/tests/sandbox/upgrade.rs` show it.
