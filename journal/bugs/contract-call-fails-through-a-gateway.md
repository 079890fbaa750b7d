# F3527: `contract call` fails through a gateway

**Found by** extending the gateway's test to tokens.

**How it showed.** A member's call of a token's `send` got "no such route".

**Cause.** The command fetched the module to read its interface.

**Fix.** It takes the interface from the contract's description.

**Test.** The test of two chains in `crates/cli/tests/nodes/treasury/gateway.rs`.
