# percent-share-clipped

State: fixed. Rank 1.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** A column in percent gave a park 5 MW at dawn, because it also scaled 1 kW of rooftops.
- **Cause:** A column that also scales a load was exempt from the test for shares.
- **Fix:** There is no exemption.
- **Cost:** A plant or store that shared a column above 1.5 with loads needs its own.
- **Test:** `no_profile_takes_a_device_past_its_rating` in `crates/grid/tests/inputs/limits.rs`. Seen to fail without the fix.
