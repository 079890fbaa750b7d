# F2334: title makes the heading a candidate

**Found by** an independent, model-run test of a treasurer's year.

**How it showed.** Under the title "Candidates", the heading "Name" stands for election. The secretary's sheet has a title, a blank row as the manual asks, and then the heading. The title is itself a name for the column, so it is taken for the heading, and the true heading becomes the first candidate. If the table begins with another column, that one's cells are the candidates.

**Cause.** The first row that named the column was the header.

**Fix.** If only one column is wanted, a row with one value is a title if the next row names that column too. Looking further down could take the names above a second heading for titles.

**Test.** [`treasury/title_makes_the_heading_a_candidate`](../../tests/regression/cases/treasury/title_makes_the_heading_a_candidate.py).
