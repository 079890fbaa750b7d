# Every member's key follows from their passkey

Without PRF, release 0.4.0 kept a key that the browser would not export. A private window or cleared data lost it, and only the board could help.

| Way | Verdict |
| --- | --- |
| ask first | The member cannot judge, and the key is lost all the same. |
| demand `navigator.storage.persist()` | Browsers deny it to many ordinary windows too, and it does not outlast cleared data. |
| refuse a passkey without PRF | It shuts those members out. |
| the `largeBlob` extension | It is optional too. |
| derive the key from the user handle | Tried. WebAuthn does not treat a handle as a secret, so a service that syncs passkeys may read it. |
| have the chain check the passkey's own signature | The soundest, but a second scheme in every node, which does not batch. |
| derive it from the handle and the passkey's public key | Chosen. No server gets that key, and the page recovers it from any signature on P-256. A service needs only the private key, which it keeps as it keeps a PRF's secret. |

The handle has the account's number, the treasury and 28 random bytes. No server sees it, since none checks the passkey.
A handle of 0.4.0 has 52 bytes, and yields no key. PRF is still used wherever the passkey has it.

**The cost.** WebAuthn does not promise that a public key stays secret either, so a service that keeps it unencrypted could still derive the key.
A passkey with neither PRF nor P-256 is refused, and the page carries a second curve. A hostile script on the console's origin could
copy the key, as it can with PRF, where before it could only have signed. On the other hand, the earlier key lay in the browser's files, and signed without the passkey.

Only Chromium's virtual authenticator has been tried.
