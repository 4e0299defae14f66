# mending-misses-outputs

State: fixed. Rank 1.

- **Found by:** a model tester, as a lead, on the fix of [less-load-fails-schedule](less-load-fails-schedule.md).
- **How it showed:** After a change to an area's files, `dispatch` refused about 10 of 7,216 series on the set's edge, though the outputs that it gave before still fitted. Most followed a battery's new efficiency.
- **Cause:** A frame allows each store energy, so a new efficiency changed the power of every blend. The outputs that had been proved were never tried. We had guessed that it needed a search over the whole day.
- **Fix:** Where a series fails, it is tried again with the blends read at the efficiencies that the evidence holds. The stores are judged at their new ones.
- **Cost:** A failure takes twice as long after such a change. Evidence from before version 7 holds no efficiencies, and gets no such try. The tester's 7,216 series were not run again.
- **Test:** `tests/bugs/certify/mending-misses-outputs.py`, seen to fail without the fix.
- **Reopened:** Mending went period by period, so it never charged a store for a later peak (`tests/bugs/certify/mending-misses-preparation.py`). It now [steps back](../outputs-proved-afresh.md#stepping-back), up to 48 times, which a failure pays for in time. `earlier_periods_charge_a_store_for_a_new_peak` fails without that. It is still a local search of equations that aren't convex.
- **Reopened again:** Once outputs were the cheapest, other series had outputs that still fitted after a new efficiency, and the script found one that was refused. As a last resort, `dispatch` now starts from the cheapest outputs at the proved efficiencies.
- **Reopened a third time:** A live area lacked that last resort, and reported `failed` when its search ran out of steps. It now has the last resort. A search may step back 96 times, so that any period can go back to the first, and one that still runs out gives `unverifiable`. A failure can take twice as long for that.
- **The cause itself:** The search is local, so its end shows nothing. A schedule under a summary is now `failed` only if [a bound proves](../bounded-verification.md#the-proof) that no outputs exist. Any other end is `unverifiable`.
- **What is left:** A fallback's `failed` still rests on a local search, which is promised to give its nearest safe exchange. No case is known in which it misses outputs.
- **Tests:** `a_running_area_has_the_last_resort_of_a_dispatch`, `a_search_that_is_cut_short_proves_nothing_and_never_spares_the_blends`, `a_lack_of_power_of_energy_or_of_room_on_a_line_is_proved` and `no_series_that_outputs_carry_is_refuted`, in `crates/summariser/tests/summaries/mending.rs`.
