# lost-network-keeps-area

State: fixed. Rank 3.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** An active copy lost its network or `area.toml`, and kept the area beside a sound standby.
- **Cause:** Only a lost `area.toml` made it unfit. That also made it refuse the network, and the standby inherited the refusal.
- **Fix:** The loss of any required file makes it unfit, and the settings in force still name the network.
- **Cost:** None.
- **Test:** `tests/bugs/deliveries/lost-network-keeps-area.py`.
