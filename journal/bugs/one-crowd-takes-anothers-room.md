# F210: one crowd takes another's room in the pool

The project's own list of leads had it, and the simulator showed each case.

**How it showed.** A full node refused a cancel after a stranger's top-ups, a top-up after calls to a reserved contract that has no board, one treasury's officer after another's, and a vote after calls to 64 other locked contracts.

**Cause.** Each pressing class had one bound for all who use it. The pool's spare quarter was open to any contract with a short line, and anyone can lock many.

**Fix.** Cancels have a bound of their own (F169). Top-ups, stops, each reservation's callers and each reservation's officers are sure of an eighth of their class's bound. Half of the spare quarter is for light calls alone (F190).

**Tests.** `no_kind_of_pressing_transaction_takes_the_room_of_another` and `crowds_at_many_locked_contracts_shut_out_no_short_call_to_another` in `crates/sim/tests/cluster/admission/floods.rs`.

**Cost.** A pressing class can hold about twice as much.

**Limit.** Nothing tells one stranger from another, so top-ups still compete with top-ups, and 8,000 keys can fill the room for light calls. Those are refused, to be sent again.
