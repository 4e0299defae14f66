# repeated-period-erases-summary

State: fixed. Rank 1.

- **Found by:** a model tester, on `3027a093`.
- **How it showed:** A period came a second time after a leap. An API client sent the same bytes for it, and its own withdrawal overtook them. Three gates later the first version, which a schedule names, could not be fetched, and no replica counted it as lost.
- **Cause:** Each replica removes the uploads that their cycle didn't accept, since "only the cycle that starts then can accept them". After `Redate`, two cycles can start then.
- **Fix:** Nothing is removed for a start that [may come twice](../void-cycles.md). A replica that has yet to apply the turn knows it from the later cycle's list of uploads.
- **Cost:** The refused uploads of those few cycles stay on the disks.
- **Test:** `tests/bugs/saved/repeated-period-erases-summary.py`, and `going_back_voids_only_earlier_cycles_of_the_periods_that_come_again` in `crates/ledger`.
