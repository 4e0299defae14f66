# traded-twins-pass-for-rerated

State: fixed. Rank 1.

- **Found by:** a model tester, before any release had it.
- **How it showed:** Two like stations traded numbers while one circuit was uprated. The case was taken, with an area at the wrong station.
- **Cause:** A fix for [lower ratings](lower-ratings-called-renumbering.md) went by the loads' shares. Similar loads that drift can fit the wrong way.
- **Fix:** Only loads that are exactly as they were show that buses have stayed.
- **Cost:** That bug stayed open where loads change too, until ratings that change by one factor counted as evidence.
- **Test:** `tests/bugs/networks/traded-twins-pass-for-rerated.py`, and `a_branch_may_take_its_twins_old_rating_if_their_buses_can_be_told_apart`.
