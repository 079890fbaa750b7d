# F1820: `--restore` gave a joiner a leaver's account

**Found by** an independent, model-run test of a cooperative's year.

**How it showed.** Undoing an import brought back Ada, who had left long before, and whose id a joiner now had. She spent his dividend.

**Cause.** Every bare row with a leaver's id was given that leaver's address.

**Fix.** The register stores the revision that removed each member. Bare rows bring leavers back only if one change removed them all, and that is the
latest. After later changes, nothing shows which was the mistake, so it takes `--same-people`. An earlier leaver's row always needs an address or
`new`.

**Test.** `tests/regression/cases/treasury/restore_gives_a_joiner_a_leavers_account.py`.

**Cost.** The command reads the record of removals. Two mistaken imports are undone one at a time.
