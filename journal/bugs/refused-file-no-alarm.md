# refused-file-no-alarm

State: fixed. Rank 3.

- **Found by:** a model tester, in a browser, on `0e0760a`.
- **How it showed:** An area listed a file as refused, and the console showed nothing.
- **Cause:** The area passed on only its outputs' alarm.
- **Fix:** It passes on one alarm for each refused file too, whenever its status changes.
- **Cost:** One write to the registry when a refusal begins, changes or ends. The cause's text is among the area's records.
- **Test:** `test_a_refused_file_is_an_alarm_until_it_is_mended` in `crates/console/browser/test_console.py`, seen to fail without the fix.
