# One reconciler for the banks' reports

**The problem.** Each of [three readers](bank-reports.md) decided by itself what was unpaid, from a list of what was unsafe. A model-run test of 0.6.0 showed five ways to pay a member twice or not at all (F3225, F3226, F3229, F3231, F3233), and saw four more.

| Option | Outcome |
| --- | --- |
| Add the missing codes and words to each reader | Not built. "Duplicate File" can be said in any language, and a second upload is also refused for too little money or a day that has passed |
| Refuse a whole report for one odd entry, as before | A month's statement nearly always has one, and the treasurer would then copy every return by hand, unchecked |
| **Readers give every entry, and one reconciler accepts a closed list** | Chosen. It is a pure function of the payout's facts and its reports |

**What makes a reason safe.** A file may have been uploaded twice. So the test is not "did this payment fail?" but "would every copy have failed?". A closed account passes. These do not: AM04 (too little money), FOCR and R06 (a recall), MS02 and R23 (the payee refuses), and MS03 (no reason).
MS03 is the costly one, since some countries' banks give it in place of AC04. Those returns take a second command.

**Reports are kept.** An account can close between two copies, and a reversal can come a month after its return. So each report that speaks of a payout is saved beside its record, as the bank wrote it, and all are netted together.
That also checks the step after an entry is held back, which needs no new option: `--references` and `--rejected` are refused for what the kept reports show as paid.

**Netting.** A notification and a statement repeat each other's entries, so on each booking day only the report with the most like entries counts. A debit of another amount is a charge. A status of ACSC and a later booked return are one ordinary return, but ACSC and RJCT are two copies, or a contradiction.

**Sources.** The meanings of ISO 20022's codes are from its external code sets ExternalStatusReason1Code, ExternalReturnReason1Code and ExternalPaymentTransactionStatus1Code, as copied in the repository `TransactionAuthorizationProtocol/iso20022-external-code-sets`.
NACHA's are from a library's table of its return codes, and from the pages of Unit and PayNearMe. Neither NACHA's rules nor the European Payments Council's guidance on reason codes could be opened. No bank's real report has been tried.

**Left open.** Two copies that are booked on one day, and shown only in two separate notifications, count as one. If a payout's record is lost, a report's currency is not checked.
