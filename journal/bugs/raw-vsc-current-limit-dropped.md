# raw-vsc-current-limit-dropped

State: fixed. Rank 1.

- **Found by:** a model tester, on the rewritten converter. No release has it.
- **How it showed:** A link whose IMAX allows 208 MVA could be scheduled at 412.
- **Cause:** Only SMAX was read, and only for P.
- **Fix:** The ranges of P and Q fit together inside the lesser of both limits, with amperes at the nominal voltage.
- **Cost:** P loses up to 5% of the rating, and Q is kept within 31% of it.
- **Test:** `a_vsc_link_runs_both_ways_within_its_power_and_current` in `tools/convert/test_sources.py`, which failed without the fix.
