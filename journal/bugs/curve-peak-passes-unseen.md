# curve-peak-passes-unseen

State: fixed. Rank 1.

- **Found by:** a model tester, on `7cef2689`.
- **How it showed:** With stated errors of 0, a fallback passed though a line reached 107% at the knee of a curve. The last-resort outputs did the same at any stated error.
- **Cause:** With no error to allow for, the judge dropped the proof, and sampled three voltages.
- **Fix:** It [proves outputs](../outputs-proved-afresh.md) whenever anything responds, on the forecast alone too. One proof over the whole band refused a line at 94%, so it halves the band where it must.
- **Cost:** One more proof for such an area, and up to about a dozen more before outputs near a knee are refused.
- **Test:** Its script, which failed without the fix, and `a_peak_at_a_knee_of_a_curve_is_seen_with_no_forecast_error` in `crates/summariser/tests/summaries/false_passes.rs`.
