# second-mended-list-blocks-its-network

State: fixed. Rank 1.

- **Found by:** a model tester. It came with [the fitting of lists](../fitting-lists.md), and 0.6.0 doesn't have it.
- **How it showed:** `devices.csv` came twice by `PUT` with new bus numbers, or once without a scrapped battery. Its network then got 422. The list stayed in force on the old one, and a line ran at 125% with a passed result. A scheduler did the same with `interfaces.csv`, and lost its alarm.
- **Cause:** Only a list's last change was looked at, and it had to keep every moved row.
- **Fix:** Both roles give `grid::Fitting` all of the period's changes. A list has gone ahead once one of them has followed the new numbers, and until it leaves them. That step may drop rows, or add a device or an area.
- **Cost:** An area keeps up to 17 revisions of a list for a period, where it kept two, and a scheduler fetches up to 16. A list that changes more often than that before its network comes still blocks it.
- **Test:** `tests/bugs/deliveries/second-mended-list-blocks-its-network.py`, also with `--drop`, and `mended-list-changes-before-case.py` for a scheduler.
