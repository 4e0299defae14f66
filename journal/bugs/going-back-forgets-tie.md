# going-back-forgets-tie

State: fixed. Rank 1.

- **Found by:** a model tester, on `c118aa5a`.
- **How it showed:** After the changelog's steps for going back to 0.4.0, a tie was at its old feeder. That area passed, with a line at 125% and no alarm.
- **Cause:** A switch that a later file had displaced lay only in `ties.earlier.csv`, which 0.4.0 doesn't read. The steps left that out.
- **Fix:** The steps put every saved switch into `ties.csv`, and repeat each `set-feeder`. The program is unchanged: 0.4.0 can't be taught the file, and [merging it into the receipt would lose rows](restore-forgets-earlier-tie.md).
- **Cost:** One more step by hand.
- **Test:** `tests/bugs/orders/restore-forgets-earlier-tie.py --going-back`, which fails without that step. It needs 0.4.0's program.
- **Since 0.6.0:** Going back to 0.4.0 or earlier is not offered, so those steps and that test are gone.
