# refused-plain-file-undoes-later

State: fixed. Rank 1.

- **Found by:** a model tester, on 0.6.0.
- **How it showed:** A plain list got 503 behind a cut link, and arrived after a newer one that had got 200. It replaced that one in 5 to 7 of 8 areas, with no alarm.
- **Cause:** The area numbered a plain file when it arrived, which could be after the pool had answered for it.
- **Fix:** The pool first asks for the number, and the area takes the bytes only if that is still the file's next. If it isn't, the pool asks again only while the sender waits. [The design](../pool-says-what-it-knows.md).
- **Cost:** One more round trip for a plain name, and none for numbered ones. Senders of one name that overlap take turns. The route between machines has changed.
- **Test:** `tests/bugs/deliveries/refused-plain-file-undoes-later.py`, `tests/bugs/deliveries/plain-files-at-once-are-all-taken.py` and `a_relayed_plain_file_replaces_only_what_stood_when_it_was_numbered`.
