# F1284: A registrar lapses a dividend and swaps its rows

**Found by** an independent, model-run test of approvals and the move to rules 5.

**How it showed.** On rules 5 a registrar still changes whom a dividend pays after the board has read its rows.

The clerk proposes a dividend, and both officers read its rows. The registrar cancels a long call of their
own, which lapses the proposal, and admits a friend. Ann approves by running the same command, is given the
same id, and is told nothing. The friend is removed, and Bob approves the id. With --moved the clerk
proposed under rules 4, and the registrar can then propose it again unaided. With --control the registrar
cancels nothing.

**Cause.** An officer who proposes a known id again takes the present register, and a proposal from rules 4 has no row in `REVISIONS`.

**Fix.** A proposal's id never gets a second record date, whoever asks. The same ends an officer's way to swap the rows by revoking. See [what an approval rests on](../one-record-date.md).

**Test.** `tests/regression/cases/ledger/registrar_lapses_and_swaps_the_rows.py`. `not_even_an_officer_can_give_a_proposals_id_other_rows` has the officer's way.
