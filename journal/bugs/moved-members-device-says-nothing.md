# F1412: a moved member's device says nothing

**Found by** an independent, model-run test of the console.

**How it showed.** After `treasury move MEMBER new` it showed an ordinary "Your money", and the next dividend never came.

**Cause.** The page never asks whether its account is still the member's.

**Fix.** None yet.

**Test.** F1412 in `web/test/open-wallet.test.ts`, which is expected to fail.
