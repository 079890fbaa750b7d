# F1286: A stranger ends the term of a lent board

**Found by** an independent, model-run test of approvals and the move to rules 5.

**How it showed.** A stranger keeps a board from ever stopping a call of its contract, if the board lies in another contract.

The board is stored in a contract that declares none itself. The ledger watches eight such places there. A
stranger deploys eight contracts that declare other places, which name the stranger. One failed `stop` at
each ends the real board's term. Ann's and Bob's stops then never add up to two, and the endless call runs
on. With --control the stranger has seven.

**Cause.** A ninth lent board evicted the oldest of the 8 that are watched, and so ended its term.

**Fix.** Nothing is evicted. A board that finds no room has the hash of its members and threshold as its term. Watching every board was rejected, since a stranger could then make the keeper's calls dear.

The cost falls on such an unwatched board. Its approvals count again if the very same board returns.

**Test.** `tests/regression/cases/ledger/stranger_lapses_a_lent_board.py`.
