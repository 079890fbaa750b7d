# F1083: a browser of 2024 cannot claim without PRF

**Found by** an independent, model-run test of outside services and devices.

**How it showed.** The member made a passkey, was told that the browser is too old, and got no account.

**Cause.** A key in the browser needed WebCrypto's Ed25519, which Chrome got in 2025.

**Fix.** The key [follows from the passkey](../keys-from-passkeys.md), and the console's own library signs with it.

**Test.** "a passkey without PRF opens the account" in `web/test/takeovers.test.ts`, and the case `console/browser_of_2024_cannot_claim`.

**Cost, and what is left.** No old browser was tried: both take the algorithm away from a new one.
