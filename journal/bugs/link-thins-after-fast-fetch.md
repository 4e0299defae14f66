# link-thins-after-fast-fetch

State: open. Rank 3.

- **Found by:** a model that checked the fix of [large-summaries-starve-small](large-summaries-starve-small.md), on `9ebc84f8`, in one run.
- **How it showed:** Both schedulers' links were thinned to 10 Mbit/s just after a quick cycle, with ten summaries of 3.5 MB and 30 of 12 kB. At the next gate, 12 of the small areas fell back. At later gates none did, and every gate was published.
- **Cause:** Probably that a scheduler keeps its wide window of fetches for 2 s after a quick one. It then asks for all ten large summaries at once, and small ones queue behind them. That is from reading `fetching.rs`, and was not confirmed.
- **Fix:** None yet.
- **Test:** None in the project. The other bug's script thins the link before the first cycle, so it misses this case.
