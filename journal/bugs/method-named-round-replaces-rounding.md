# F1211: method named round replaces rounding

**Found by** an independent, model-run test of the SDK, ballots and the clients.

**How it showed.** A method named `round` takes the place of `f64::round`, so another method pays a wrong sum, and runs it.

A savings circle has the call `round`, which begins the next round, and `payout`, which pays 3.5% of the
pot in whole coins. `#[contract]` gives each method its bare name as a linker symbol, and the compiler turns
`f64::round` into a call of the symbol `round`. The module builds with no warning. `payout` succeeds with a
wrong sum, and begins a round that nobody asked for. `log` and `exp` go the same way.
With --control the method is named `next_round`.

**Cause,** from reading the code. A method's bare name is also its symbol for the linker.

**Fix.** `#[contract]` gives such a method a longer name for the linker, and `contract build` gives it back its own afterwards. Refusing those names would have broken sound contracts that use no floats.

**Cost.** A module with such a method needs `contract build`. `contract deploy` refuses one from plain `cargo build`, and says so.

**Test.** [`contracts/method_named_round_replaces_rounding`](../../tests/regression/cases/contracts/method_named_round_replaces_rounding.py).
