# emergency-ratings-lifted-unnoticed

State: fixed. Rank 2.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** A case with every `rateC` at 9999 was accepted, and a trip loaded a line to 168%.
- **Cause:** Only `rateA` and voltage limits were compared.
- **Fix:** So are emergency ratings, angle limits, capability curves, and generators' and DC lines' limits.
- **Cost:** None.
- **Test:** `a_case_keeps_its_other_limits_too` in `crates/grid/tests/inputs/references.rs`. It was written with the fix, and only the
  script was seen to fail without it.
