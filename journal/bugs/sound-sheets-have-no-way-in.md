# F1827: no option let in two sound files

**Found by** an independent, model-run test of a cooperative's year.

**How it showed.** `--ignore-column` did not match a heading with a line break, and a column of postal addresses could not be left unread.

**Cause.** That option compared headings in its own way, and an optional column was always read if it was found.

**Fix.** All options find headings by one function, which also takes them as messages print them. An empty heading leaves an optional column unread,
and the refusal says so.

**Test.** `tests/regression/cases/treasury/sound_sheets_have_no_way_in.py`.

**Cost.** Postal addresses need the option, since a column of mistyped addresses must not silently give everyone a new account.
