# prepared-file-loses-to-standby

State: fixed. Rank 1.

- **Found by:** a model tester, after [the wider case](old-dated-delivery-lost-at-takeover.md) was fixed. No release has it.
- **How it showed:** A list reached the active copy, and the standby 3 s later. An outage that was made between the two was later moved in at the active copy alone, with that date. After a takeover the successor used the battery that was out, with no alarm.
- **Cause:** The outage's stamp is believed, so the standby's list seems the newer. The active copy raises an alarm after 15 s, but that ends with it.
- **A first try:** [Dating the active copy's files by their arrival](../alternatives/standby-dates-by-arrival.patch) mends this, but then a delayed old list undoes the standby's newer one, and `a_delivery_keeps_its_date_though_a_shipment_has_the_same_bytes` fails. The two histories have the same stamps and arrivals. So the registry should witness both times, and a successor should hold where they disagree.
- **Fix:** In [the delivery log](../deliveries.md) a file's date never wins. The active copy dates a prepared file by its arrival.
- **Cost:** A successor holds until that file is delivered again.
- **Test:** `tests/bugs/deliveries/prepared-file-loses-to-standby.py`.
