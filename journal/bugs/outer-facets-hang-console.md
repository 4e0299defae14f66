# outer-facets-hang-console

State: fixed. Rank 2.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** Summaries with 150,000 `outer` facets were saved, and the console then answered nothing for over 38 s.
- **Cause:** The console did quadratic work on `outer`, on the runtime's own threads.
- **Fix:** The console and `plot` take a polygon round the outer bound, which stops growing at about 512 corners (`Facets::enclosure`). The console measures summaries on a blocking thread. The first fix had the registry refuse more than 512 facets in `outer`. That refused summaries that 0.2.0 took, and left six scripts for other bugs, which pad `outer`, with no verdict. It was taken out.
- **Cost:** An outer bound with more corners than that is drawn slightly too large.
- **Test:** `an_enclosure_has_few_corners_and_holds_the_slice` in `crates/summary/tests/summary.rs`, and `an_outer_bound_may_have_any_number_of_facets` in `crates/registry/tests/api/containment.rs`. The first failed with no limit on the corners, and with only one round of sides. The second failed with the refusal put back.
