# long-id-gets-no-standby

State: fixed. Rank 2.

- **Found by:** a model tester, on 0.6.0.
- **How it showed:** An area with an ID of 100 letters never got a standby.
- **Cause:** Its machine reached it by a socket's path with the ID in it, and such a path may have 107 bytes.
- **Fix:** A long path is reached through its folder's file descriptor. That covers `handover` too.
- **Cost:** None.
- **Test:** `tests/bugs/copies/umlaut-area-gets-no-standby.py` with `--long`.
