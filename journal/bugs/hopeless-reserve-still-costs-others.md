# hopeless-reserve-still-costs-others

State: open. Rank 3.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** On a grid that is short of reserve all day, listing the generators' trips left 16 of 25 trips unsecured, where fewer
  would do.
- **Cause:** Even a conceded need pushes the other plants to `Pmax`, which leaves no room for the losses after a branch's trip.
- **Fix:** None for that cause. Since the second solve of `secure/rank.rs`, the script holds, with 8 unsecured. But that solve needs time,
  and an overload after some trip.
- **Cost:** None.
- **Test:** Its script, which may hold.
