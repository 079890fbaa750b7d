# F1099: synced phone cannot be removed

**Found by** an independent, model-run test of outside services, formats and devices.

**How it showed.** A member's passkey is synced, which the manual calls the usual case, so their phone and laptop have one
key. They lose the phone, and follow the manual on the laptop. No key has a Remove button. Nor can the laptop
make another key, even after signing out: that page just signs them in again. With --control the phone had a
key of its own.

**Cause.** Both devices have one key, and the page hides **Remove** for the key in use.

**Fix.** **Your devices** can replace the passkey: it makes and adds a new key, and the old one then drops itself at once. Each step follows from the account's keys, so a reload loses none. Removals that the old key had begun go on.

**Test.** [`console/synced_phone_cannot_be_removed`](../../tests/regression/cases/console/synced_phone_cannot_be_removed.py), and `web/test/devices.test.ts`.
