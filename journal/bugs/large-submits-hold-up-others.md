# large-submits-hold-up-others

State: fixed. Rank 2.

- **Found by:** a model tester, on `28777fa1`.
- **How it showed:** Replicas sent each other 100 Mbit/s. One operator's 127 areas each submitted 3.9 MB, and six other areas fell back.
- **Cause:** Uploads queue by arrival, whatever their size or sender, and after 200 ms each goes to every replica.
- **Fix:** Operators take turns by bytes, and some room and a trunk are kept for those that send little. A further copy goes only to a replica that is clearly quicker. The six other areas then saved after 0.3 to 0.6 s. See [the design](../overload.md).
- **Cost:** One more connection between replicas. The large summaries that were saved still have to be fetched and checked, which delays the schedule on such links.
- **Test:** `serving/large-submits-hold-up-others` in `tests/bugs`, and the tests of `crates/registry/src/payloads/turns.rs`.
