# F1885: a call that waits over the move is passed and not told

**Found by** an independent, model-run test of the fixes of waiting calls.

**How it showed.** A bid began to wait for a token's upgrade under rules 4. A settlement passed it under rules 5, and the bid still ran with its old time.

**Cause.** Landings were noted only for contracts whose calls began to wait under rules 5.

**Fix.** The move begins to note them for every waiting call that has met an upgrade. What passed it under rules 4 stays unknown.

**Test.** The case `contracts/passed_call_keeps_its_time_over_the_move`.

**Cost.** The move reads each waiting call once. That time has not been measured.
