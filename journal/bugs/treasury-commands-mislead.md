# F101: treasury commands misled

**Found by** an independent, model-run test of the treasury, sheets and ballots.

**How it showed.** During a payout, dry runs passed payments that had to fail. The last `approve`, run again, denied its payment. A second officer's approval was never sent. A leaver's statement omitted their votes.

**Cause.** The checks saw only the state before the payout. `approve` looked only at pending proposals. A command followed any like call that was running, even a first approval. `statement` turned an address into an id only for present members.

**Fix.**

- `Ahead` goes through the fund's line as the fund will. Dry runs and real ones refuse an id that is being paid, and an amount that will not be left.
- `approve` finds a payment by the fund's view `payment_of`, and an action of the register or the ballots by the officer's own nonces.
- Another officer's running call is followed only if a simulation shows that it takes the action.
- A leaver's votes are read by their id, or by their last key if a newcomer has the id.

At first `approve` hashed each dividend's action, which could find no grant or withdrawal. The fund now records which id each proposal
paid. `Ahead` also compared ids by their likeness, where the fund uses the skeleton, and so passed `q²` behind `q2`.

**Test.** Four tests in `crates/cli/tests/nodes/treasury/reruns.rs`, and `tests/regression/run F101`.

**Cost.** A few more reads before each payment, and one more write in it. A proposal that an earlier release paid is not found. A dividend ahead counts in full, so a payment that needs its remainder must wait until it has landed.
