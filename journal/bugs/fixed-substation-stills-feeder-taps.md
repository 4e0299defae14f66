# fixed-substation-stills-feeder-taps

State: fixed. Rank 2.

- **Found by:** a model tester, by reading 0.4.0. A model developer then showed it.
- **How it showed:** On a feeder with no substation, `regulated_substation = false` took a distribution transformer with `autoTap` out of the regulators, with no warning. No outputs were replayed.
- **Cause:** `first_transformers` took every transformer that only lines separate from the interface for the substation's.
- **Fix:** `substation_transformers` leaves out those that go down to low voltage or stay within one level, if the lines do more than lead to one station. Either sign alone would misread a real substation: the voltages a 20/0.4 kV station behind a cable, and the layout a 33/11 kV one on a line with other loads. The saved switch states decide, so live switching doesn't change what a transformer is. The switch `feeder_taps` is part of the unreleased edition, so no format changed.
- **Stored proofs:** Summaries of such a feeder by the three releases that know the key still pass `check`, with the warning that they hold for an earlier reading. Those of a station behind a line pass with none.
- **Cost:** A feeder whose tap changers can't be modelled now needs `locked`, as it does without the setting. A file in force stays, with an alarm. A low-voltage station behind a line counts as a feeder if that line serves another site, or if the station has both split busbars and a load on its high side. A line that leads only to one station can't be told from a substation's, so the setting still holds those taps.
- **Test:** `tests/bugs/networks/fixed-substation-stills-feeder-taps.py`, and `crates/grid/tests/inputs/feeder_taps.rs`.
