# new-network-swaps-charges

State: fixed. Rank 1.

- **Found by:** a model tester, on `f5d75711`.
- **How it showed:** Two stores traded indices under a `charge.csv` in force. The empty one was told 0.55 MW, and its line was at 125%.
- **Cause:** Readings and the account go by id, and nothing checked what it meant.
- **Fix:** Such files are refused. A store whose id was another's, or that had another id, needs a later reading. See [device ids](../device-ids.md).
- **Cost:** Such a store idles until it is read.
- **Test:** `tests/bugs/networks/new-network-swaps-charges.py`, which fails on `f5d75711`.
