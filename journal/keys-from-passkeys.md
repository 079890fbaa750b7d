# Every member's key follows from their passkey

Without PRF, release 0.4.0 kept a key that the browser would not export. A private window or cleared data lost it, and only the board could help.

| Way | Verdict |
| --- | --- |
| ask first | The member cannot judge, and the key is lost all the same. |
| demand `navigator.storage.persist()` | Browsers deny it to many ordinary windows too, and it does not outlast cleared data. |
| refuse a passkey without PRF | It shuts those members out. |
| the `largeBlob` extension | It is optional too. |
| derive the key from the user handle | Tried. WebAuthn does not treat a handle as a secret, so a service that syncs passkeys may read it. |
| have the chain check the passkey's own signature | The soundest, but a second scheme in every node, which does not batch. Rules 6 [added it](#under-rules-6-the-passkey-signs). |
| derive it from the handle and the passkey's public key | Chosen. No server gets that key, and the page recovers it from any signature on P-256. A service needs only the private key, which it keeps as it keeps a PRF's secret. |

The handle has the account's number, the treasury and 28 random bytes. No server sees it, since none checks the passkey.
A handle of 0.4.0 has 52 bytes, and yields no key. PRF is still used wherever the passkey has it.

**The cost.** WebAuthn does not promise that a public key stays secret either, so a service that keeps it unencrypted could still derive the key.
A passkey with neither PRF nor P-256 is refused, and the page carries a second curve. A hostile script on the console's origin could
copy the key, as it can with PRF, where before it could only have signed. On the other hand, the earlier key lay in the browser's files, and signed without the passkey.

Only Chromium's virtual authenticator has been tried.

## Under rules 6 the passkey signs

That cost is a theft which no member can see coming, so rules 6 check a WebAuthn assertion on P-256. Passkeys with PRF keep their derived key: it is as safe, a seventh of the fee, and needs one prompt where a gateway's pass and a payment need two.

| Question | Chosen | Rejected |
| --- | --- | --- |
| The library | aws-lc-rs, which the Ed25519 backend already links. The tests sign with `p256` and with noble, so three libraries must agree | `p256` for checking too, which has no assembly |
| The key's address | a hash of the point and a salt, which the owner picks so that the hash is a valid Ed25519 point | a marked address needs a new rule wherever an account takes a key. A salt that the node finds lets a key be ground to take 40 tries at every check |
| Where the assertion goes | after the signature, announced by a bit of the body | a reserved signature as a marker hides the kind from the id, and so the fee from the signer |
| The fee and the weight | 320 units flat: 138 for the longest assertion, and 182 for the check | by length. No id covers the assertion, so two copies of one transaction would cost differently |
| The client data | carried whole, and searched for two fields | rebuilding it from a template saves about 100 bytes, and refuses a browser that orders its fields otherwise |
| The check in a node | the assertion becomes an ordinary claim about a point and a digest, so the memories of checked signatures and the checking threads are unchanged | a second kind of claim, which every caller would have to carry |

The first price was 256 units, from a prototype's 43 µs. The whole check, with the point's decompression and the hashes, took 84 µs, beside 50 µs for a lone Ed25519 signature and 6 µs in a batch (`types/examples/signatures`, one run of a development build on a busy EPYC).

A flat fee was not enough. A large loser of a nonce pays for its size, and a small winner leaves no record. So a short copy could have won, and a long copy of the same id then failed and paid. That test now reads the size without the assertion.

**Moving a member.** A transaction by the passkey publishes its point, which is half of the derived key's seed. So the derived key signs both steps: it adds the passkey's hash, and drops itself. Moving in the middle of a payment was rejected, because the fee that the page had shown would be too low. A button was rejected, because most would never press it. The console moves a member when they sign in, or at a node once their transaction is final.

A member who never returns keeps the derived key. The node cannot tell it from any other Ed25519 key.
