# F3208: a treasury cannot spend its tokens

**Found by** a model-run test of 0.6.0.

**How it showed.** A contract paid tokens to a treasury, and no command or method could move them. It is the part of F3060 that was left open.

**Cause.** A contract can credit any address with tokens, and the fund has no withdrawal of a token.

**Fix.** None yet.

**Test.** [`ledger/treasury_cannot_spend_its_tokens`](../../tests/regression/cases/ledger/treasury_cannot_spend_its_tokens.py), which is expected to fail.
