# old-rows-excuse-wrong-forecast

State: fixed. Rank 1.

- **Found by:** a model tester, on the fix of [held-exchange-voids-result](held-exchange-voids-result.md).
- **How it showed:** A forecast wrongly fell from 2.4 to 0.2 MW, beside a battery of 0.6 MW. The scheduler missed one gate, or six, and the plant held 1.92 MW. No reading raised the alarm `meter`. The next schedule passed, with a line at 120% and `/health` at 200. With no missed gate it is `unverifiable`.
- **Promise:** docs/area.md: a reading is compared with "the exchange that the newest forecast would make", and while the two are far apart "each new schedule is `unverifiable`".
- **Cause:** `expect_reading`, in `crates/station/src/state/contradiction.rs`, joins the range of every spell since the last one with rows, each by its own period's forecast. Nothing asks whether the devices could hold that exchange under the forecast of the reading's period. Here they could make 0.8 MW at most. By the code, the excuse used to end after 45 minutes, and since `00571b75` it lasts as long as there are no rows.
- **Elsewhere, by reading:** The periods in between count too, so a long outage allows any exchange that the day's forecast has passed through. The held spell also keeps its old devices and switching.
- **Fix:** A reading is excused only by an exchange that the devices can make under its own period's forecast. So the held exchange is cut to their reach, and the periods in between no longer count. The held period's errors count only within that reach too. A column that a new forecast has renamed takes the new one's values, where the old figures went on excusing the last reading.
- **Cost:** With no rows, a wrong forecast still goes unnoticed if the devices could hold the last exchange under it. The meter can't tell the two apart.
- **Test:** `tests/bugs/outputs/old-rows-excuse-wrong-forecast.py`, also with `--once`, and the last three tests of `crates/area/src/runner/tests/contradictions.rs`.
