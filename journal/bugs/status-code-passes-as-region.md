# status-code-passes-as-region

State: fixed. Rank 1.

- **Found by:** a model, by reading.
- **How it showed:** A column `state` with `OP` and `OS`, the usual codes for operating and out of service, passed as a label, so a plant that was out counted.
- **Cause:** Any two capitals passed as a region.
- **Fix:** Only the codes of real states pass. In a list of outages or switches, `IN`, `ON`, `OK` and `NC` don't.
- **Cost:** Another country's regions need `note_`.
- **Test:** `cells_that_say_off_in_words_are_refused_under_any_name`.
