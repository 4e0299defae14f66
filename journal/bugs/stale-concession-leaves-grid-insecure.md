# stale-concession-leaves-grid-insecure

State: fixed. Rank 2.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** For seven cycles after a plant came back, a grid of 505 buses was left 81 MW short of reserve.
- **Cause:** A concession was carried though its outage had ended.
- **Fix:** It is carried only under a digest of the whole case and the period's equipment. One that a new forecast makes needless still
  waits until its period is two hours off.
- **Cost:** More solves in the cycle after a change.
- **Test:** Only its script shows it.
