# F1826: a note below the candidates stood for election

**Found by** an independent, model-run test of a cooperative's year.

**How it showed.** `As of 1 March 2027`, below a blank row, became a candidate.

**Cause.** Every row below the header was a name.

**Fix.** A lone value that a blank row sets apart is refused. So is a bare figure, or a text with a footnote's mark, among names. Skipping them could
drop a real candidate.

**Test.** `tests/regression/cases/treasury/footnote_stands_for_election.py`.

**Cost.** A blank row amid a single column of names must be removed.
