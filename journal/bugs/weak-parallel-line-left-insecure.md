# weak-parallel-line-left-insecure

State: fixed. Rank 2.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** A path that takes 2% of a transfer was left at 131% after a trip, as `optimal`, with the plant that relieves it off.
- **Cause:** A guard buys relief only up to 20 times the dearest price an MVA.
- **Fix:** A lawful schedule that leaves an overload after a trip is solved again with the guards at 100 times their penalty
  (`secure/rank.rs`). That stands if it is as lawful and more secure. Raising the penalty in every solve was not tried, since guards would
  then outweigh violations in haste.
- **Cost:** One more solve on such a day, within the first quarter of the deadline. Security may now cost much more.
- **Test:** Its script.
