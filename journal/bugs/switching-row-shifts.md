# switching-row-shifts

State: fixed. Rank 1.

- **Found by:** a model tester, on the real programs of 0.3.0.
- **How it showed:** One more line in the network made `switching.csv` open another breaker, and a cable carried 170%. A tie's `branch` moved likewise (`tie-row-shifts`): 131%.
- **Cause:** Both kept only a row number.
- **Fix:** Both take names. The journal pins each reference to the element that it first meant, and the area has no summary or outputs while one means another. Delivering the same row again doesn't move the pin, since a feed may repeat itself.
- **Cost:** A network that changes while `state` is lost has no pin to be checked against. Names are safe then too.
- **The same kind:** A tester then swapped two buses' numbers under an unchanged `devices.csv`, and a line carried 245%. That is refused where the buses have names (`a_device_must_follow_its_bus_to_a_new_number` in `crates/grid`). Without names it goes unnoticed.
- **Again, on `3027a093`:** Two unnamed cables of one impedance traded numbers in an export that lowered all ratings by a tenth, and a line carried 167%. With most ratings changed, only impedances were compared. Branches of one impedance are now told apart by the order of their ratings, where those keep their proportions. Twins that are alike in everything can't be.
- **Test:** `tests/bugs/inputs/switching-row-shifts.py`, and `crates/area/src/runner/tests/networks.rs`.
