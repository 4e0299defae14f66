# second-converter-ignored

State: fixed. Rank 3.

- **Found by:** a model tester's control for [tripped-converter-holds-voltage](tripped-converter-holds-voltage.md).
- **How it showed:** A becalmed farm with two DC lines was called unsecured against either's trip, though the other could hold it.
- **Cause:** An island with no responding generator had no power flow once it lost any DC line.
- **Fix:** A tripped line lets go of its bus, and the first that is left takes the balance. Those that are left must keep their ranges of Q, after any trip. Nothing had checked that.
- **Cost:** None.
- **Test:** `a_becalmed_farm_outlasts_one_of_two_dc_lines_only_if_the_other_can_hold_it`, and its script, which was an expected failure.
