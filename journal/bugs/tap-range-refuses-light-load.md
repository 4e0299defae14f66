# tap-range-refuses-light-load

State: fixed. Rank 2.

- **Found by:** a model tester, on `28777fa1`.
- **How it showed:** CIGRE's medium-voltage network was refused for its tap range, with a transformer at 13% of its rating. So were all 27 areas made from it.
- **Cause:** The last tap had to lift a split busbar to the top of the band, though the bottom will do. That left 3% of the rating for reactive load, of a true 20%. A sole busbar had to reach the middle.
- **Fix:** It must reach the bottom, with room for 2.5% of the rating and for what shunts and losses swing across the band. That leaves about 17%. The outputs' judge already checked the last tap along with the steps.
- **Tried:** Only on paper: a smaller disc that touches the true one at the bottom of the band needs no judge, but leaves 6% at 70% of the rating in P. A pair of constant powers round the guard would be exact, but their rounding would use up the 1 kVA by which an exchange may miss.
- **Cost:** A busbar that draws over 2.5% of its rating more at the bottom of the band than at the top could have outputs refused at the set's very edge. None of 750 such series was, with a reactor or a Q(U) curve on the other busbar.
- **Test:** `the_last_tap_need_only_reach_the_bottom_of_the_band` in `crates/summariser/tests/summaries/tap_steps.rs`.
