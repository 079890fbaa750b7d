# F73: look-alike names paid twice

**Found by** an independent, model-run test of the API, the clients and the commands.

**How it showed.** `Straße` and `STRASSE`, a final sigma, a dotless i or a ligature each made a second payment.

**Cause.** `likeness` lowers letter by letter, with no case folding and no compatibility forms.

**Fix.** A name's key is its `likeness` under Unicode's case folding and NFKD, from `caseless` and `unicode-normalization` at
pinned versions. For most names that is the key of earlier releases. Where it is not, the payment keeps the old nonce (F185), and a
transfer of nothing at the key's nonce points to it. A name with spaces likewise first takes the nonce of the name without them, with a hash of
its own spacing. So the chain does keep the earlier spelling, and `12 3` after `1 23` is refused. Looking is not enough in either case, since
the other payment may be pending. My first version folded whole words, and a test of every letter against its
capital found eleven Greek ones that differed.

**Test.** `a_name_pays_once_in_any_spelling_and_with_any_release` and `a_name_in_another_spacing_is_neither_paid_nor_called_paid` in `crates/cli/tests/nodes/api/payments.rs`, and the tests of
`crates/payments/src/name.rs`.

**Cost.** A space, and such a letter or an accent on a Greek or Cyrillic one, each cost a fee and one
more final block, even with `--wait none`.

**Names that 0.2.0 paid** left only a hash, and the spellings to try grow as 2 to the length. I first gave up for that reason, but a second
reading pointed out that people write few of them. So before a new name is paid, the command looks up the 200 likeliest: spaces where letters
meet digits or signs, a space or two inside words, `ß` and the final sigma. That is up to 400 more reads, 16 at a time.
`a_name_that_an_earlier_release_paid_is_found_in_its_usual_spellings` shows it. An old name with several spaces inside its letters, a ligature,
Greek accents or other quotation marks is still found only as it was written. `tests/regression/cases/upgrade/old_rare_spelling_pays_twice.py` shows that.

**In the treasury** the fund and the ballots compare a `skeleton` of each id and choice, without spacing, capitals, ligatures or styled letters, and the move to rules 3 enters every
old id again. Full NFKC was tried first, and made the fund 276 KB, which is over the limit of a module. A table written out in code
followed, and missed too much: see [F263](more-lookalikes-pay-twice.md). `tests/regression/cases/treasury/lookalike_ids_pay_twice.py` and `no_new_id_may_look_like…` in `crates/treasury/tests/sandbox/upgrade.rs` show it.

**Ended for new payments** by [payment-names.md](../payment-names.md): a new name is plain ASCII. The rare spellings of what 0.2.0 paid cannot be found, as is argued there, and docs/reference/limits.md says so.
Their case is a `limit` in the table. The tests named above were rewritten, as `what_the_third_release_paid_is_found_by_its_stubs` and its neighbours.
