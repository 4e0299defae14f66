# later-plain-file-loses-at-displaced-copy

State: fixed. Rank 1.

- **Found by:** a model tester, on `3027a093`.
- **How it showed:** A plain list went to the successor, and a later one to the copy that it had displaced. Both got 202. The earlier one stood, with no alarm.
- **Cause:** The successor's numbers are higher, whichever file came last.
- **Fix:** When the copies meet, a number that replaces another copy's unseen one is a stored conflict (`documents/src/rivals.rs`). It raises an alarm. The file also counts as refused, unless the higher one arrived over 5 s after the other. Ages are compared, so the clocks needn't agree. They only ever excuse the hold, and never the alarm.
- **Cost:** A plain feed must send that file again after such a cut. A conflict has one more field.
- **Test:** `tests/bugs/deliveries/later-plain-file-loses-at-displaced-copy.py`, and `whatever_a_copy_lacks_is_told_and_never_lost` in `crates/simulation`. The script now also accepts a hold with an alarm.
