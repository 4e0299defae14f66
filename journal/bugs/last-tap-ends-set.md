# last-tap-ends-set

State: open. Rank 3.

- **Found by:** a model reviewer, before any release had it.
- **How it showed:** An area with a 4 MW load behind a regulator had no summary: "found no dispatch that keeps the range of the taps". In pandapower its voltages were 0.969 to 1.01 pu, within limits of 0.9 and 1.1.
- **Cause:** The proof takes a regulator's bus to be in its dead band. So [the ends of the taps](../../docs/internals/regulators.md#the-ends-of-the-taps) are limits, though the voltage may be lawful beyond them.
- **Fix:** Where the taps run out whatever the plants do, the day widens that regulator's band, which then holds the last tap's voltage.
- **Cost:** Such a day has a larger tolerance. Any other set still stops where the taps run out. A day with regulators takes two more power flows a period.
- **Test:** `taps_that_run_out_whatever_the_devices_do_leave_a_set` in `crates/summariser/tests/summaries/regulators.rs`.
- **Reopened:** The fix left the case that this account admits.
- **Tried:** [Widening a band wherever the devices can run its taps out](../alternatives/spare-taps.patch), by 0.02 or 0.04 pu, but only into room that no dispatch needs behind it. The script's set then has all 4 MW.
  But it changed none of 300 random areas of `RegulatedArea`, whose taps are short too, so it mends little more than the script. It would also let more forecasts change an area's network. It wasn't kept.
  A band is one for the whole day and every witness. Room that some dispatch needs can be had only with a band for each witness, which is a new argument in both provers.
- **Left:** Its script in `tests/bugs` is an expected failure: a set has 1.3 MW of a battery's 4.
