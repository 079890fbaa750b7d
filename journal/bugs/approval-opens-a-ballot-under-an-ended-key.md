# F3235: a ballot opens under a key that a restart has ended

**Found by** a model-run test of 0.6.0.

**How it showed.** An officer approved a secret ballot after a restart with a loss. It opened and took votes that nobody could ever decrypt.

**Cause.** Only `ballot open` checked the meeting, and the contract could not tell.

**Fix.** Under rules 7 the contract notes the chain's last loss as a meeting begins, and opens no ballot and takes no vote after a later one. That covers the console too. It costs a secret vote one more read, or two after a loss. Since the contract now asks about losses, a loss also stops a running tally. Under rules 6 the fault remains, and so it does after the move for a loss that came before it.

**Test.** [`losses/approval_opens_a_ballot_under_an_ended_key`](../../tests/regression/cases/losses/approval_opens_a_ballot_under_an_ended_key.py).
