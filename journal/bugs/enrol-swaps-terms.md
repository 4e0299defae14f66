# enrol-swaps-terms

State: fixed. Rank 1.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** Enrolling an earlier application left the summary current, and the schedule used it outside its supply voltages.
- **Cause:** `Enrol` replaced the area's terms, and the gate froze those and not the version's.
- **Fix:** Other terms, or narrower limits, make the summary stale. The area sees that and saves it again.
- **Cost:** Log version 5. An enrolment after the gate can cost the area that cycle.
- **Test:** `crates/ledger/tests/rules/transcripts/late_orders.txt`. The file failed when its commands were given the rules of log version
  4; it stops at its first wrong line, so later lines were not seen to fail one by one. The area's part:
  `a_new_enrolment_brings_back_a_refused_reading_and_a_withdrawn_summary` in `crates/area/tests/ties`, seen to fail on `0e0760a`.
