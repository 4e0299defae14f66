# new-farm-rescales-dropped-row

State: fixed. Rank 1.

- **Found by:** a model tester, as a regression of the fix of [`dropped-row-keeps-old-unit`](dropped-row-keeps-old-unit.md). It was never released.
- **How it showed:** One of two wind farms on a profile left the case, and the next rolling forecast had a gale in it for later. The other farm was scheduled at 1.6 MW in the first period, where every forecast gave it 0.8.
- **Cause:** Any change of the sum of MW on a profile passed for a possible change of unit, and the forecast's growth over the whole overlap decided.
- **Fix:** Only the elements that both cases have are compared. And the first hour that both forecasts have must show the new unit too.
- **Cost:** A true restatement is missed if that hour's weather changes the other way by as much.
- **Test:** Its script, also with `--added`.
