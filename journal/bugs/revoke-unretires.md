# revoke-unretires

State: fixed. Rank 1.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** `retire` and then `revoke` put the area back in every schedule.
- **Cause:** Any standing replaced any other.
- **Fix:** Only a release ends a retirement, and a revoked area can't be held, which would let it call again. `admin revoke` still revokes
  the certificates, and says that the area stays retired.
- **Cost:** Log version 5.
- **Test:** `crates/ledger/tests/rules/transcripts/late_orders.txt`. The file failed when its commands were given the rules of log version
  4; it stops at its first wrong line, so later lines were not seen to fail one by one.
