# moved-gateway-cant-go-back-to-files

State: fixed. Rank 3.

- **Found by:** a model tester, trying the fix of `takeover-forgets-lost-master`, which brought it.
- **How it showed:** A gateway that had had a master was run once with its outputs unused, on a new `state` folder. The plant then followed the output files, and the next schedule failed.
- **Cause:** Only a gateway with the same host name and `state` path can tell the area that its plant no longer follows a master (`masters.rs`).
- **Fix:** The area also remembers each carrier's layout: a digest of its port and its rows, used or not. A gateway with that layout and no outputs counts as the carrier, once no carrier has looked for 3 s. One that was ever seen to run beside a carrier is marked, and never counts.
- **Rejected:** to believe any gateway whose outputs are unused. That is also how one that only brings readings is set up, so `takeover-forgets-lost-master` would be back.
- **What remains:** A second gateway with the same port and rows, and no outputs, whose very first run falls in the carrier's outage. That is the manual's step for going back to the files, so nothing can tell them apart. The carrier's next master undoes it.
- **Test:** `a_gateway_elsewhere_takes_the_plant_back_to_the_files_only_if_it_is_the_carrier_moved`, and `tests/bugs/gateway/moved-gateway-cant-go-back-to-files.py`, which fails on 0.5.0.
