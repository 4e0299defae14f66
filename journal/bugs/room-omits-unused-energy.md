# room-omits-unused-energy

State: fixed. Rank 2.

- **Found by:** a model tester, on `ad34b455`.
- **How it showed:** With six generated areas, `room_less_mw` was 0 in all 576 rows of `areas.csv`. A linear program on the same summaries found 65 MWh less import, in all periods at once. `room_more_mw` gave 204 MWh of 347.
- **Cause:** Room moved P with every energy column as scheduled, and those book little more than the schedule uses. So charged stores added nothing.
- **Fix:** `area/spare.rs` moves each period towards the poles that let P go further, and spreads what the links have left as evenly as it can. The facets and the links then judge that point. The script's two areas show 16.9 MWh, where a linear program finds 26.8.
- **Not built:** That linear program, which would take about twenty steps each way for every area on the way to publishing.
- **Cost:** About eleven passes over an area's facets, in place of one. The room is still under the best, but is always there.
- **Test:** Its script, which showed 0 before. `the_room_ends_where_the_set_does_and_an_operator_finds_the_same` asked for the room with the scheduled columns. It now has a linear program find columns for it, in all periods and in only some.
