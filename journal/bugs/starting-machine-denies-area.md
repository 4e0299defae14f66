# starting-machine-denies-area

State: fixed. Rank 2.

- **Found by:** a model's soak of a pool under kills, in 2 of 20 seeds.
- **How it showed:** For a few milliseconds after a machine's start, its API answered a live area's valid document with 422, "the pool has no area". A feed doesn't send such a document again.
- **Cause:** The API starts before the view lists any machine, and every one of no machines is up.
- **Fix:** An area is denied only once the view is complete. Until then the answer is 503.
- **Test:** `a_machine_that_has_just_started_denies_no_area`.
