# responses-overstate-error

State: open. Rank 3.

- **Found by:** a model tester, with a generator of its own.
- **How it showed:** With Q(U) or loads that follow the voltage, the median `error_mva` of three areas was 20 to 70% of their planned peak. Their ranges of P were as wide as the tester's own dispatches.
- **Cause:** For `outer`, each response was free to give whatever it would at any lawful voltage.
- **Fix:** In part. Further bounds [tie each response to its voltage](../../docs/internals/outer-bound.md#6-responses). With a battery whose range is 1.7 MVA across, `error_mva` went:

  | beside it | a stiff feeder | ten times as weak |
  | --- | --- | --- |
  | No response | 0.007 | 0.020 |
  | Constant current and impedance | 0.21 to 0.031 | 0.35 to 0.039 |
  | IEEE 1547's Q(U) | 0.45 to 0.010 | 0.70 to 0.22 |
  | Three times as steep | 0.45 to 0.007 | 1.00 to 0.56 |
  | P(U) | 1.01 to 0.007 | 1.02 to 0.51 |

  Four generated areas of 600 buses with such loads now state at most 28% more than with constant power, where it was 58%. With Q(U) they gain only up to 4%, and [their sets are small](curves-shrink-weak-sets.md) too.
  **What is left** is a knee that the voltage may reach. A convex bound holds all between the curve and its chord, so closing that needs a case for each stretch of each curve.
- **Cost:** A day with responses finds its outer bound twice, which was within the noise of those areas' times.
- **Test:** `the_stated_error_counts_little_of_what_a_response_gives_at_other_voltages`, and the bounder's `tests/responses.rs` for soundness. The script went from 0.293 to 0.014 MVA. It now has the weak feeder with P(U), as an expected failure.
