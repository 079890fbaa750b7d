# F1283: An upgrade from rules 4 lands under another board

**Found by** an independent, model-run test of approvals and the move to rules 5.

**How it showed.** On rules 5 an upgrade lands under another board than the one that approved it, if it began under rules 4.

Ann and Bob upgrade the fund, with a long migration. The chain moves to rules 5, and Ann is then voted off
the board. That must undo the upgrade, but the ledger asks only whether its sender is still an officer. With
--control the upgrade begins after the move.

**Cause.** It has no term, so `has_outlived_its_term` asks only whether its sender is still an officer.

**Fix.** The move gives a running upgrade the present term, if its sender and enough of its approvers are still on the board. One that has no term is undone.

**Test.** [`ledger/old_boards_upgrade_lands_after_the_move`](../../tests/regression/cases/ledger/old_boards_upgrade_lands_after_the_move.py), and `an_upgrade_does_not_land_under_another_board`.
