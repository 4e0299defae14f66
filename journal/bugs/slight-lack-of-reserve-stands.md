# slight-lack-of-reserve-stands

State: open. Rank 3.

- **Found by:** a tester (a model), on 2 of 12 grids with tight ramps.
- **How it showed:** The first cycle published the plans, with up to 0.28 MW of reserve missing for five contingencies. They were named, and the next cycle secured them.
- **Cause:** Probably that the final check charges a schedule only for its worst generator's excess, which can be less than securing it costs. Not confirmed.
