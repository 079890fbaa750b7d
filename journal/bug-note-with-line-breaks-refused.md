# F162: a note with line breaks is refused

An independent, model-run test of the clients and sheets found it.

**How it shows.** A well-quoted CSV is refused for a cell that begins and ends with a line break.

**Cause, as far as known.** `crates/treasury/src/sheet/text.rs` takes it for ditto marks, whatever the row's width.

**Test.** `known-bugs/cases/connectors/note_with_line_breaks_refused.py`, which `known-bugs/run F162` runs.

It is open, as there has been no time to try a fix.
