# slow-file-server-idles-batteries

State: fixed. Rank 2.

- **Found by:** a model tester, on the first fixes to the area's outputs. The fix of `future-charge-believed` brought it in.
- **How it showed:** A true reading, in a file whose time of modification was 2 minutes slow, was refused as in the future. The line went to 150%.
- **Cause:** That time was taken for the file's arrival.
- **Fix:** The arrival is when the area first saw those bytes, and is saved.
- **Cost:** A file that came while the area was down is still judged by its own time (`future-charge-while-down`).
- **Test:** `a_slow_time_of_modification_puts_no_reading_in_the_future` in `crates/area/src/runner/tests/unknown.rs`, seen to fail with the fix taken out.
