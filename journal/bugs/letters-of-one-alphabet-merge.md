# F343: two letters of one alphabet are taken for one

**Found by** an independent, model-run test of the changes to the treasury.

**How it showed.** `transfer --id үүл` was called paid after `--id уул`, which is another Mongolian word, and was never made.

**Cause.** The table of F263 gave each letter its Latin likeness, and kept apart only the letters of Russian and Greek.

**Fix.** A letter gets no likeness that a basic letter of its script has. Letting only the first letter of a script have each was tried, and parted `ԝ` from `w` for the sake of an obsolete letter.

**Test.** `the_letters_of_an_alphabet_stay_apart` in `crates/treasury-types/tests/looks.rs`, and `tests/regression/run F343`.

**Cost.** Names that differ only by such a letter, as `һ` for `h`, are two names, though they look alike. Turkish `ı` and `i` stay one, since their capitals cross.
