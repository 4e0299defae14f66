# enrol-drops-old-area

State: fixed in the upgrade's steps. Rank 3.

- **Found by:** a model tester, on `60f8fee`.
- **How it showed:** The replicas were upgraded, and an area that still ran 0.2.0 was enrolled with narrower limits. It fell back for one cycle, while its status said that its summary was saved.
- **Cause:** New terms now make a summary stale, and 0.2.0 doesn't notice, so it doesn't save it again.
- **Fix:** The changelog's step 6 has an area enrolled anew only once it is upgraded. The released program can't be changed, and the registry must not use a summary under other terms.
- **Cost:** An administrator who enrols out of that order still costs the area one cycle on fallback.
- **Test:** `an_upgraded_area_that_is_enrolled_anew_stays_off_its_fallback` in `crates/flexgate/tests/upgrade/exchange.rs` takes the steps in order, from what 0.2.0 stored.
  It was seen to fail with an area that, like 0.2.0, takes no notice of such a withdrawal. Its first draft passed even so, since it enrolled before the areas had started.
  The wrong order has no test, since CI has no program of 0.2.0.
