# widened-limits-keep-old-fallback

State: fixed. Rank 2.

- **Found by:** two model testers, on `0e0760a`.
- **How it showed:** After `admin enrol` widened the limits, the alarm went, and the reading from before the refused one was published. Two
  testers found it, the second as `refused-fallback-never-resent`.
- **Cause:** The area counted a refused declaration as made.
- **Fix:** It declares its reading again whenever its limits change.
- **Cost:** None.
- **Test:** `a_new_enrolment_brings_back_a_refused_reading_and_a_withdrawn_summary` in `crates/area/tests/ties`, seen to fail on `0e0760a`.
