# held-exchange-voids-result

State: fixed. Rank 2.

- **Found by:** a model tester, on the last fix of [zero-forecast-outranks-meter](zero-forecast-outranks-meter.md). No release has it.
- **How it showed:** A battery gave 0.7 MW, and the plant held that exchange while it had no rows. An exact meter and an exact forecast then made the next schedule `unverifiable`: after four missed gates, after a restart with no rows, or after a loss of `state`.
- **Cause:** The last outputs were forgotten after 45 minutes, and at each start. The reading was then held against idle batteries, though the area didn't know what its plant held.
- **Fix:** The last outputs are kept for as long as no others follow. An area that may have had rows, and doesn't know them, allows whatever its devices can give. A reading that only this explains ends no alarm either. The outputs that count are now the last before the earliest time that a reading may show, so the first minute of new rows still allows the held exchange.
- **Cost:** After such a start, a forecast that is wrong by less than the devices' range goes unnoticed until the first reading with rows. The held exchange was not put in the journal, since a lost `state` needs the wider range anyway.
- **Test:** `tests/bugs/outputs/held-exchange-voids-result.py`, also with `--restart` and `--wipe`, and the last two tests of `crates/area/src/runner/tests/contradictions.rs`.
