# Every member's key follows from their passkey

Without PRF, release 0.4.0 kept a key that the browser would not export. A private window or cleared data lost it, and only the board could help.

| Way | Verdict |
| --- | --- |
| ask first | The member cannot judge, and the key is lost all the same. |
| demand `navigator.storage.persist()` | Browsers deny it to many ordinary windows too, and it does not outlast cleared data. |
| refuse a passkey without PRF | It shuts those members out. |
| the `largeBlob` extension | It is optional too. |
| derive the key from the user handle | Chosen. Every discoverable passkey stores 64 bytes, and gives them back. |

The handle has the account's number, the treasury and 28 random bytes. No server sees it, since none checks the passkey.
A handle of 0.4.0 has 52 bytes, and yields no key. PRF is still used wherever the passkey has it.

**The cost.** WebAuthn does not treat a handle as a secret. A service that syncs passkeys may be able to read it, which makes the key about as safe as a
password saved there. A security key is asked to show it only after its PIN, and an old one may ignore that. A hostile script on the console's origin could
copy the key, as it can with PRF, where before it could only have signed. On the other hand, the earlier key lay in the browser's files, and signed without the passkey.

Only Chromium's virtual authenticator has been tried.
