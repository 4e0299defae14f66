# replaced-folder-goes-unread

State: fixed. Rank 1.

- **Found by:** a model tester, on 0.5.0.
- **How it showed:** A deployment replaced a running area's home with a copy. An outage that was then delivered there changed nothing, with no alarm.
- **Cause:** The config's paths were relative, so they followed the working directory to the old folder.
- **Fix:** They are made absolute at the start, and the folder is reached only by its path.
- **Test:** `tests/bugs/deliveries/replaced-folder-goes-unread.py`.
