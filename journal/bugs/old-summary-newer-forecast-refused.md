# old-summary-newer-forecast-refused

State: fixed. Rank 3.

- **Found by:** a model tester, on this round's fixes.
- **How it showed:** After a forecast rose by 1%, `dispatch` refused a plain area's summary of 0.2.0, saying that that release had read the files otherwise. It hadn't.
- **Cause:** The fix of [fixed-solar-has-no-error](fixed-solar-has-no-error.md) marks each load that could fall short, and the mark is in a day's digest. So no earlier edition's day equalled today's, and the summary was proved again on the new forecast.
- **Fix:** The two days are compared without the mark, and today's asks more only if some fixed device has something to lack. The comparison had also left out split busbars, which only the mark had hidden. It has them now.
- **Cost:** None. Where the files do mean more today, an old summary still needs the forecast that it was made for. That includes any limit on the exchange under a stated error, however distant.
- **Test:** `an_old_summary_is_followed_under_a_newer_forecast` in `crates/flexgate/tests/upgrade/files.rs`, and `a_day_asks_no_more_than_an_earlier_editions_unless_its_busbars_are_now_split` in `crates/grid/tests/inputs/limits.rs`. Each failed with its part of the fix taken out. The tester's script and its control hold.
