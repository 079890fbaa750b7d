# F1412: a moved member's device says nothing

**Found by** an independent, model-run test of the console.

**How it showed.** After `treasury move MEMBER new` it showed an ordinary "Your money", and the next dividend never came.

**Cause.** The page never asks whether its account is still the member's.

**Fix.** The first page asks the register whose account it is, and says if they have another.

**Test.** `web/test/wallet.test.ts`.
