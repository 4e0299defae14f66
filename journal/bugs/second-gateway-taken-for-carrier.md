# second-gateway-taken-for-carrier

State: fixed. Rank 1.

- **Found by:** the journal suspected it, and a model tester showed it on `3027a093`.
- **How it showed:** A gateway that only brought the meter first ran while the carrier of the outputs was down. The area passed a schedule that took 0.184 MWh from a battery with 0.110 at most.
- **Cause:** A gateway with the carrier's port and rows passed for the carrier, moved. No input tells the two apart: this script and that of `moved-gateway-cant-go-back-to-files` use the very same rows.
- **Fix:** The guess is deleted. The carrier is known by its host name, with its `state` or its points file.
- **Cost:** A gateway that has moved to another host must run once with its outputs before it can give them up.
- **Test:** `tests/bugs/gateway/second-gateway-taken-for-carrier.py`, which fails on 0.6.0, and `only_the_carrier_takes_the_plant_back_to_the_files_though_its_state_folder_is_new`.
