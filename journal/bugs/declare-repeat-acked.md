# declare-repeat-acked

State: fixed. Rank 1.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** The repeat of a refused `Declare` was acknowledged once the limits had been widened, and never saved.
- **Cause:** A repeat was answered by the present checks, and not by what the first attempt did.
- **Fix:** The ledger keeps the stamp of the declaration that stands, and acknowledges only its repeat.
- **Cost:** Log version 5.
- **Test:** `crates/ledger/tests/rules/transcripts/readings.txt`. The file failed when its commands were given the rules of log version 4;
  it stops at its first wrong line, so later lines were not seen to fail one by one.
