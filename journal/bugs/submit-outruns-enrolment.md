# submit-outruns-enrolment

State: fixed. Rank 2.

- **Found by:** a model tester, as a lead from reading the code.
- **How it showed:** In the ledger only: a summary that a replica had checked against the old limits was current under narrower ones.
- **Cause:** The replica checks a summary's set before the log orders it.
- **Fix:** The entry carries the limits that were checked. If those in force are narrower, the summary is saved stale, as if it had come just before the enrolment, and the area saves it again.
- **Cost:** A new command in log version 5.
- **Test:** `crates/ledger/tests/rules/transcripts/narrowed_limits.txt`, seen to fail with the fix taken out.
