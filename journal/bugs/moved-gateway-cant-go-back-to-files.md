# moved-gateway-cant-go-back-to-files

State: fixed. Rank 3.

- **Found by:** a model tester, trying the fix of `takeover-forgets-lost-master`, which brought it.
- **How it showed:** A gateway that had had a master was run once with its outputs unused, on a new `state` folder. The plant then followed the output files, and the next schedule failed.
- **Cause:** Only a gateway with the same host name and `state` path can tell the area that its plant no longer follows a master (`masters.rs`).
- **Fix:** The area also knows a carrier by its host name and its points file. At first it went by the port and the rows, which brought [second-gateway-taken-for-carrier](second-gateway-taken-for-carrier.md).
- **Rejected:** to believe any gateway whose outputs are unused. That is also how one that only brings readings is set up, so `takeover-forgets-lost-master` would be back.
- **What remains:** A gateway on another host must first run once with its outputs used.
- **Test:** `only_the_carrier_takes_the_plant_back_to_the_files_though_its_state_folder_is_new`, and `tests/bugs/gateway/moved-gateway-cant-go-back-to-files.py`, which fails on 0.5.0.
