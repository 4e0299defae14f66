# stores-must-differ-refused

State: fixed. Rank 3.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** An area got "no dispatch keeps", though it is feasible if one battery gives at the band's low end and takes at its high end.
- **Cause:** A centre had the stores on one baseline at both ends of the band.
- **Fix:** Before a refusal, each store gets [play](../../docs/internals/energy.md#the-baseline): energy that any witness may move in every period, and that the checker books as spent on both sides.
  Days that it still refused are in [following-stores-refused](following-stores-refused.md).
- **Cost:** Such a day's stores have a fifth of their headroom left to offer, and its periods are proved afresh whenever a reading changes. Evidence 6 records the play.
- **Test:** `crates/summariser/tests/summaries/play.rs`. The script showed the bug before the fix, and held after it.
  The Rust tests failed with no play. At first none failed if the checker didn't book it, so `the_checker_books_the_play_of_every_period_on_both_sides` was added, and does.
