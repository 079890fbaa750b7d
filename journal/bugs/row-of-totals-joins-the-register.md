# F1813: a row of totals joined the register

**Found by** an independent, model-run test of a cooperative's year.

**How it showed.** `import --changes` admitted `Ergebnis;70`, and a dividend paid it.

**Cause.** A total was known only by twelve words.

**Fix.** `batch/joiners.rs` goes by the id's form and by arithmetic. It refuses a word where all ids are numbers, an id unlike any member's whose
shares sum or count other rows, and a word or a count whose shares sum all others. `new` as the address admits a real joiner. Arithmetic alone was not
built, since it would refuse any two joiners with equal shares.

**Test.** `tests/regression/cases/treasury/row_of_totals_joins_the_register.py`.

**Cost.** A wrong total under an unknown word still joins a register whose ids have letters, since it has the very bytes of a joiner. `--members`
shows it.
