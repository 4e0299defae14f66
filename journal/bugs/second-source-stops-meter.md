# second-source-stops-meter

State: fixed. Rank 2.

- **Found by:** a model tester, trying the fix of `answer-revives-old-reading`. No release has that fix.
- **How it showed:** A source failed over to a server whose steady Q differed by 0.001 Mvar, with a tag 2 s earlier. The gateway delivered no more meter readings.
- **Cause:** The first server's tag contradicted the second's answers, for ever.
- **Fix:** A tag contradicts an answer only on its own connection, and only while its value is within `max_age_s`.
- **Cost:** A source that keeps answering with an outdated value is believed after `max_age_s`, or once it reconnects.
- **Test:** `a_later_tag_contradicts_an_answer_only_on_its_own_link_and_while_its_value_is_fresh` and `tests/bugs/gateway/second-source-stops-meter.py`. Both failed without the fix.
