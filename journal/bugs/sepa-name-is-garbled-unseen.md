# F2665: a name is garbled unseen

**Found by** a model-run review of 0.5.0.

**How it showed.** A run was closed that paid "Shan Tian Hua Zi" for Yamada Hanako. The dry run had shown only the original.

**Cause.** Every script was spelled by one table, and only when the file was written.

**Fix.** [The dry run shows each spelling](../checking-the-banks-file.md), and scripts that are not spelled by letter are refused.

**Test.** [`treasury/sepa_name_is_garbled_unseen`](../../tests/regression/cases/treasury/sepa_name_is_garbled_unseen.py).
