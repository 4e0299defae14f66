# old-ack-confirms-other-bytes

State: fixed. Rank 2.

- **Found by:** a model tester, on `3027a093`.
- **How it showed:** A feed used a number again while the area was stopped, and the recipe fetched the earlier 200.
- **Cause:** The recipe didn't remove an earlier answer.
- **Fix:** It does now, and so does the script's copy of it. The program is unchanged, since nothing of it runs at that time. A feed on the old recipe still reads the old answer, and the area raises its alarm when it starts.
- **Cost:** A step in the changelog.
- **Test:** `tests/bugs/deliveries/old-ack-confirms-other-bytes.py`.

The manual's recipe was then run as written, with OpenSSH 9.2's `sftp` talking to its `sftp-server` through `-D`, and so with no login. A list and its retry got 200, other bytes got 409, and a stopped area gave no answer.
