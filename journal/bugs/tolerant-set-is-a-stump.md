# tolerant-set-is-a-stump

State: fixed. Rank 2.

- **Found by:** a model tester who hadn't seen the code, on rural networks whose only devices are solar plants.
- **How it showed:** At night a set had 8.37 to 8.40 Mvar, where 2.0 to 8.4 was lawful. The schedule had to order 6.5 Mvar that nobody wanted.
- **Cause:** Losses swing with the voltage, so the period needed a tolerance. The first that left any set at all was taken, though the arc's sag left that set no length.
- **Fix:** The tolerance goes on doubling while each kVA of it buys 20 of length. That area's mean `error_mva` fell from 2.57 to 0.85.
- **Cost:** Its largest tolerance rose from 0.10 to 0.17 MVA. The limit of 1% stands.
- **Test:** `a_tolerance_that_is_needed_anyway_buys_the_whole_range_of_q`, in `crates/summariser/tests/summaries/thin.rs`.
