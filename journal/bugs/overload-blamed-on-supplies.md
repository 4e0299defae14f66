# overload-blamed-on-supplies

State: fixed. Rank 2.

- **Found by:** a model tester, as a regression of the second fix of [`narrow-supplies-slow-solve`](narrow-supplies-slow-solve.md). It was never released.
- **How it showed:** With a line overloaded by 2.28 MVA, three healthy areas elsewhere fell back, to gain 30 kVA. An area that couldn't draw under 110 MW on a line of 100 fell back to 90, which ended the overload's alarm.
- **Cause:** The search for a supply to blame ran for any violation, and a higher voltage lessens nearly every overload. It also put the areas on fallback in its trials, so a supply was blamed for what a fallback's exchange gained.
- **Fix:** It runs only for a voltage past its limit or a lack of reactive power, and blames a supply only if that ends without the supplies. Its trials leave the areas their sets.
- **Cost:** A slight overload that a higher voltage would end is left, with its alarm, as on 0.6.0.
- **Test:** Its script, also with `--hides`.
