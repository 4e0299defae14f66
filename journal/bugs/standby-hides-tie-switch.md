# standby-hides-tie-switch

State: fixed. Rank 2.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** A switch got 200 at the standby alone, and nothing said so: 127%.
- **Cause:** Only witnessed files were compared.
- **Fix:** The standby also names switches that the registry lacks, and another `charge.csv`.
- **Cost:** None.
- **Test:** `tests/bugs/deliveries/standby-hides-tie-switch.py`.
