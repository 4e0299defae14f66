# verifier-refuses-busbar-capacitor

State: fixed. Rank 3.

- **Found by:** a model tester, on 0.4.0.
- **How it showed:** `check --verifier-only` refuses a summary whose boundary loads its transformer to at most 96%.
- **Cause:** One witness missed a rating by 4 × 10⁻⁵. Its errors take their gains over its whole star, which is wide at a coarse `--tolerance`. A witness that failed had no edge halved, and 32 parts of the band gained nothing.
- **Fix:** A last course of tries halves that witness's edges. At first it did so for any miss, and `dispatch` then took over ten minutes to refuse false claims. So it is only for misses under 0.002.
- **Cost:** A false claim takes up to 16 more tries to refuse, and with knees 50 more.
- **Test:** `tests/bugs/certify/verifier-refuses-busbar-capacitor.py`.
