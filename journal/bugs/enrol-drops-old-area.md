# enrol-drops-old-area

State: fixed in the upgrade's steps. Rank 3.

- **Found by:** a model tester, on `60f8fee`.
- **How it showed:** The replicas were upgraded, and an area that still ran 0.2.0 was enrolled with narrower limits. It fell back for one cycle, while its status said that its summary was saved.
- **Cause:** New terms now make a summary stale, and 0.2.0 doesn't notice, so it doesn't save it again.
- **Fix:** The changelog's step 6 has an area enrolled anew only once it is upgraded. The released program can't be changed, and the registry must not use a summary under other terms.
- **Cost:** An administrator who enrols out of that order still costs the area one cycle on fallback.
- **Test:** None in CI, which has no program of 0.2.0. The tester's control, an upgraded area, saved again at once.
