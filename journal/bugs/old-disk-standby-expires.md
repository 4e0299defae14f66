# old-disk-standby-expires

State: open. Rank 2.

- **Found by:** a model tester, on `c7389557`.
- **How it showed:** A standby's disk was restored from before both copies renewed. It was refused a renewal, exited at its certificate's end, and took nothing over.
- **Cause:** Its own lost line still counts as one of the area's two.
- **Fix:** None. To the registry it is a third copy of the key, like the thief's in [stolen-key-renews-itself](stolen-key-renews-itself.md). If it displaced a line, a thief could too. The active copy could vouch for it over their link, which has not been tried.
- **Cost:** It needs a new certificate, as its log says.
- **Test:** `tests/bugs/cluster/old-disk-standby-expires.py`, an expected failure.
