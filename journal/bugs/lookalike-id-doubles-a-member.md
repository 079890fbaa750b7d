# F1812: a respelt id joined as a second member

**Found by** an independent, model-run test of a cooperative's year.

**How it showed.** `import --changes` admitted `'1001` beside 1001, and `M-17` with another hyphen. A dividend paid both people twice.

**Cause.** The command looked up the spellings that it could list: zeros, case and spaces. Signs cannot be listed.

**Fix.** A joiner with no address is compared with every id of the register by `people::spelling`, which keeps only an id's words and numbers. Leavers
are compared by the same function. `1-23` and `12-3` stay apart.

**Test.** `tests/regression/cases/treasury/lookalike_id_doubles_a_member.py`.

**Cost.** A sheet with such a joiner reads the whole register.
