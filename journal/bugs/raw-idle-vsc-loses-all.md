# raw-idle-vsc-loses-all

State: fixed. Rank 1.

- **Found by:** a model tester, on the rewritten converter. No release has it.
- **How it showed:** A VSC link that was saved at 0 MW lost 100% of any power.
- **Cause:** The importer divides the fixed loss by the saved power. It also takes the AC voltage for the cable's.
- **Fix:** `raw_links.py` reads the losses and the DC voltage from the record. The fixed part becomes LOSS0.
- **Cost:** MINLOSS counts as fixed, which overstates the loss a little.
- **Test:** `a_vsc_links_losses_do_not_depend_on_its_saved_power` in `tools/convert/test_sources.py`, which failed without the fix.
