# old-ack-confirms-other-bytes

State: fixed. Rank 1.

- **Found by:** a model tester, on `3027a093`.
- **How it showed:** A feed used a number again while the area was stopped, and fetched the earlier 200. The area then started, raised an alarm, and went on giving outputs without the outage that the feed took to be in force.
- **Cause:** The recipe didn't remove an earlier answer, and the area treated the document as any other 409, whose sender knows that it must send again.
- **Fix:** The recipe removes the answer. For a feed that doesn't: other bytes that have waited beside a 200 or a 202, over a stop or for 3 s, stay in the folder as a stray. So the area holds, through restarts too, until a higher revision comes after them. A scheduler keeps its last good file, with an alarm. Readings get a plain 409, since old ones age out by themselves.
- **What no fix can do:** keep such a feed from reading the old 200. The manual promises that an answer stays, and the first sender may fetch it after the process has stopped. An upload makes two other names, and changes no third file. So both senders read the same bytes, and nothing runs that could tell them apart.
- **Rejected:** Removing the answers at a clean stop breaks that promise, and does nothing for a crash. A digest in the answer helps only a feed that is changed, as the `rm` does. Taking the new bytes would believe a retry that was cut short.
- **Cost:** A feed that reuses a list's number during a stop costs its area the outputs, where it raised only an alarm.
- **Test:** `tests/bugs/deliveries/old-ack-confirms-other-bytes.py` follows the old recipe, and fails without the fix. It demands the hold, where the tester's script demanded another answer. Also `other_bytes_that_waited_beside_a_200_are_refused_until_a_later_document_comes`.

The manual's recipe was run as written, with OpenSSH 9.2's `sftp` talking to its `sftp-server` through `-D`, and so with no login. A list and its retry got 200, other bytes got 409, and a stopped area gave no answer.
