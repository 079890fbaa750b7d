# F2335: count below the names stands for election

**Found by** an independent, model-run test of a treasurer's year.

**How it showed.** The count below a list of candidates becomes a candidate, if its figure has a cell of its own. The manual says that a note or a count below the names is refused. The secretary's sheet ends with a blank row, and then "Number of candidates" with the figure beside it, as a spreadsheet's count usually stands. The election opens with that as a third candidate.

**Cause.** Only a row with one value could be a note.

**Fix.** A row that a blank one sets apart is also refused if its second and last value is the count of the rows above it.

**Test.** [`treasury/count_below_the_names_stands_for_election`](../../tests/regression/cases/treasury/count_below_the_names_stands_for_election.py).
