# buyer-rewrites-sellers-payments

State: fixed. Rank 1.

- **Found by:** a model tester, on `c7389557`.
- **How it showed:** A buyer's `meter.csv` had a row from before the sale, which took the seller's payment from 4 to 0.
- **Cause:** The ledger didn't ask whose time a reading was of.
- **Fix:** It notes each sale, and leaves out a buyer's rows from before it, with an event. Nor does a buyer's row close a period that only
  the seller read.
- **Cost:** After the sale, nobody can mend the seller's periods. A sale from before log version 7 isn't known, so that buyer can still fill
  a gap, as in 0.4.0.
- **Test:** `a_buyer_changes_no_period_that_ended_before_the_sale` in `crates/ledger/tests/rules/accounts/joins.rs`, which failed without
  the fix.
