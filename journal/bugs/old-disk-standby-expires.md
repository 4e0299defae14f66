# old-disk-standby-expires

State: fixed. Rank 2.

- **Found by:** a model tester, on `c7389557`.
- **How it showed:** A standby's disk was restored from before both copies renewed. It was refused a renewal, exited at its certificate's end, and took nothing over.
- **Cause:** Its own lost line still counts as one of the area's two.
- **Fix:** To the registry it is a third copy of the key, like the thief's in [stolen-key-renews-itself](stolen-key-renews-itself.md), so it is still refused. But the other copy knows its address. If the certificate there has under a third of its life left, it sends its own key over their link.
- **Cost:** A handshake every 10 s once a copy has renewed. Whoever has an area's valid keys, and can answer at its standby's address, can get the next key too. A disk whose certificate has ended still needs a copy of `keys`.
- **Test:** `tests/bugs/cluster/old-disk-standby-expires.py`, which failed before.
