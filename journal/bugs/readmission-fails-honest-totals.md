# F3563: A readmission fails honest totals in the audit

**Found by** a model-run test of the fixes that followed 0.6.0.

**How it showed.** Totals with `1001 (former holder)` passed the audit, and failed it once that leaver was readmitted as 1001. No release had this.

**Cause.** The audit judged renames by any one revision of the register, but the mark by the last state.

**Fix.** The register keeps only an id's last holder, so the audit notes during the replay at which revisions each marked id had passed on. The mark must fit the same revision as all the ids, and one no earlier than the last payment in the totals. If the totals have marks, that costs one view for each block, and one for each mark at each change of the register.

**Test.** `treasury/readmission_fails_honest_totals`, which also forges a mark that is no longer true.
