# F2395: second title stands for election

**Found by** an independent, model-run test of sheets and reruns.

**How it showed.** Under a title "Candidates" with a second line or cell, the headings and the branches stood for election.

**Cause.** The fix of F2334 knew a title only if it was one cell with the heading in the very next row.

**Fix.** A list is refused if just one of its rows has a cell that could be the heading, and a blank row lies above it. Skipping what stands above would be a guess, since those rows may be candidates.

**Test.** [`treasury/second_title_stands_for_election`](../../tests/regression/cases/treasury/second_title_stands_for_election.py).
