# answer-revives-old-reading

State: fixed. Rank 2.

- **Found by:** CI, where `tests/bugs/gateway/one-period.py` failed twice. No release has it.
- **How it showed:** A source sent 2.125 MW, and then 3 MW with a tag 400 s old. The gateway ignored that event, but believed the same value and tag in the next answer, and the area got 3 MW.
- **Cause:** The fix of `steady-value-stops-meter` took any old tag in an answer for the time of the last change, though a later change was known.
  The script met an answer only once `first-state-counts-as-missed` added an interrogation, up to 0.6 s after the first states.
  We first blamed load, but only a quick run fails: both areas must be certified within that time. Of 36 runs, the one that failed took 0.56 s, and all 29 that took over 0.6 s held. With an interrogation every second, two of two failed.
- **Fix:** An old tag is excused only if the source has sent no other value with a later one. The extra interrogation stays.
- **Cost:** If a source's clock is set back by more than `max_age_s`, its changed values are ignored, with `bad_input`, for up to `max_age_s` (see `second-source-stops-meter`). 0.4.0 ignored them too.
- **Test:** `an_old_value_from_before_the_last_is_not_believed_when_an_answer_repeats_it`, in the gateway, which fails every time without the fix.
