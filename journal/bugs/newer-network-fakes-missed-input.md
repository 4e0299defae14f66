# newer-network-fakes-missed-input

State: fixed. Rank 3.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** A successor that had the newest of every file held for `profiles.csv`.
- **Cause:** Each witnessed digest is salted with the network, which differed.
- **Fix:** It tries the salt of each network that it has had.
- **Cost:** None.
- **Test:** `tests/bugs/deliveries/newer-network-fakes-missed-input.py`.
