# F87: TypeScript garbles a negative amount

**Found by** an independent, model-run test of the API, the clients and the commands.

**How it showed.** A fee of -55 in an account's history was shown as "0.000-55".

**Cause.** The sign was padded as if it were a digit.

**Fix.** `formatCoins` puts it in front.

**Test.** "a negative amount, as in an account's history, keeps its sign in front" in
`web/test/vectors.test.ts` failed without the fix.

**Cost, and what is left.** None.
