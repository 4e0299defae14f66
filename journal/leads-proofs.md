# Leads on stored proofs and their checkers

A model tester left these on 0.4.0.

| lead | verdict |
| --- | --- |
| Since the verifier halves edges where no tube holds, a period with knees reaches 8 parts of the band, and not 32 | True. A further course halves only the band. A test in `retries.rs` shows it, though no area does |
| It refuses stores that are huge for their base | Reproduced, and [fixed](bugs/verifier-refuses-huge-store.md) |
| Some summaries of 0.3.0 get "confirmed only to within" | Harmless, by reading. An area that states no supply means another day now. `outer` is judged on that, and `check` only warns that it may carry more |
| `audit --proof` doesn't compare the archived `area.toml` with the declared terms | By reading, an area takes both from one file, so only a changed program could make them differ. No page promises that comparison |
| A page with no hash counts as intact | Harmless, by reading. The summary names the digest of the index, so a hash can't be taken out of that. Whatever a page holds is proved again |
| Archives of a live 0.1.0 were not tried | The upgrade tests prove one again, by `audit --proof` and `reprove` |
| The referee has no model of a CHP plant or a regulated substation | True. The summariser's `machines.rs` and `tap_steps.rs` replay those by a separate power flow, and `tests/bugs/networks` by pandapower |

## The verifier's dropped mutants

Both are back. "An edge has one end" needed a test with a deviation at only one end of the band. "Swings add nothing to an edge" survives every whole blend that we tried,
since the range of w has more to spare. So its test holds that part against the covariance that it stands for.

We first looked for a period with no tube among networks of twice the impedance, and found one in 165, which halving didn't mend. The test now weakens each network until it fails.
