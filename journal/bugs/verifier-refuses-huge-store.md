# verifier-refuses-huge-store

State: fixed. Rank 3.

- **Found by:** a model tester, on 0.4.0, as a lead.
- **How it showed:** The verifier refused sound summaries with stores of over 10⁵ pu h, as on a base of 0.1 MVA.
- **Cause:** It allowed 10⁻⁹ pu h for rounding, whatever a store's size.
- **Fix:** It allows 10⁻¹¹ of the store's capacity too.
- **Cost:** A store of 100 MWh may pass a limit by 1 mWh more.
- **Test:** `the_verifier_confirms_a_store_that_is_huge_for_its_base`.
