# F3302: `rename` stores an id that no sheet can name

**Found by** a model-run test of 0.6.0.

**How it showed.** The new id had a loose accent. Every reader of a file joins accents, so lists and imports no longer found the member.

**Cause.** The command took its words as they were typed.

**Fix.** A new id on the command line gets its accents joined as one in a file does.

**Test.** `treasury/rename_gives_an_id_that_no_sheet_can_name`.
