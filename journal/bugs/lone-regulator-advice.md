# lone-regulator-advice

State: fixed. Rank 3.

- **Found by:** a model reviewer, before any release had it.
- **How it showed:** A line regulator with no load in front of it was refused, and both messages advised saying that its taps stay still. A user who followed them had moving taps proved as fixed.
- **Cause:** It is taken for the substation. Neither message said that `regulated_substation = false`, with an entry in `regulators`, models it.
- **Fix:** Both now say so, as does [the manual](../../docs/networks.md#substations).
- **Cost:** None.
- **Test:** None. Only the messages changed.
