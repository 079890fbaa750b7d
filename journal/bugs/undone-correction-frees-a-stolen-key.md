# F2712: an undone correction frees a stolen key

**How it showed.** A mistaken `correct` gave a member a retired address. Once that was undone, a thief with its key cancelled a cash-out, and got the coins.

**Cause.** The correction erased the retirement, and was taken for a statement that the key was safe, which nobody had made.

**Fix.** The command asks for that statement, and the address is retired again when it leaves the row. See [the options](../stated-identity.md#a-correction-to-a-retired-address).

**Test.** [`treasury/undone_correction_frees_a_stolen_key`](../../tests/regression/cases/treasury/undone_correction_frees_a_stolen_key.py).
