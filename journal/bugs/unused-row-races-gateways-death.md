# unused-row-races-gateways-death

State: open. Rank 1.

- **Found by:** CI, in `tests/bugs/gateway/unused-row-erases-others-point.py`, in one run of three. 0.5.0 has the same rule.
- **How it showed:** A second gateway had the first one's breaker with a `used` of 0. When the first died, the breaker's open state was erased, and valid outputs loaded a line to 147%.
- **Cause:** [Such a row drops the point](unused-row-erases-others-point.md) unless another gateway has read it since. Gateways repeat themselves every 10 s. The row wasn't noted if it came before the point had a state, which is probably what that run met. Its record was not kept.
- **Fix:** That order is mended. What is left is a reader that dies within 10 s of the other gateway's first start with that row. The area can't tell that from one gateway that has moved and dropped the point.
  The reader could be asked to repeat itself at once, or a move could be declared. Neither is built.
- **Test:** `a_point_outlasts_its_gateway_though_another_left_it_unused_before_it_had_a_state` in `crates/station`, seen to fail without the fix. The part that is left has none.
