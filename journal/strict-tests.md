# Making loosened tests strict again

A review of 0.4.0's history listed tests that had been loosened, dropped or never written. A model developer took them in turn.
Nobody else has yet checked the two replaced scenarios.

## Planted losses

Two planted bugs had to be caught on only five seeds of twenty. Both are now caught on all twenty, with the same seeds.

| bug | attempt | seeds that catch it | why |
| --- | --- | --- | --- |
| An entry is acknowledged before its sync | Hang every disk, and submit a payload that they hold | 0 | We take it that storing it again needs the disk |
| | Hang each disk once it, or a majority, has the payload | 20 | No entry can be synced |
| A move is not read back | A store drops every write for a second | 0 | It drops the move's marker too, and a second guard then holds the move |
| | It drops only bundles | 17 | |
| | And the audit can't mend it | 17 | A wrong guess at the last three |
| | And the checker looks for each moved bundle | 20 | |

So the lowered count had hidden a hole in the checker. It asked only for cycles before the horizon, and a move can take pages while the horizon stays at cycle 1.
The old scenario of a power cut on slow disks still runs on sound code.

## The rest

| item | verdict |
| --- | --- |
| faults-without-errors | The eleven passing drills of `faults.rs` and `standby.rs` also run with errors of 5% and 10%. The others still state none. The scripts' generated exchanges always stated 2% and 5%. `STATED_ERRORS=1` gives them the larger errors, but CI has no time for that, and we tried it on one script |
| ignored-seeds | The optimiser's four pass. Three took 4, 21 and 22 CPU minutes, and the fourth ten minutes on several cores. So does the longest model check of members, in 13. They stay outside CI, which now ends by naming them, and names each skipped Python test |
| passes-by-chance | CI names each skipped script |
| c104-tunnel | It gives up after 30 s, and says so |
| The slowed area's flaky drill | The drill forgave all of a solve's work while another thread was runnable, even one that only waited for a core. It now forgives 10 ms, and twice what the others really work. We found that by reading, and didn't reproduce the failure. A drill that is itself held up can still stop the area too late |
| checker-excuses | A needless drop of a supplied area was already planted, in `crates/promises/tests/rules/fallback.rs`. A wiped machine whose standby has no outputs now is, in `crates/drill/src/plant/copies.rs`. Both test the checker alone, with no live drill |
| easier-workloads | The old lattice keeps its 0.85, and is back beside the new one. The old slope **fails**: halving it had hidden [steep-curve-refused-under-error](bugs/steep-curve-refused-under-error.md) |
| fixes-without-tests | `handover-fails-after-move`, `lost-standby-still-counted`, `play-keeps-last-misfit` and half of `slight-lack-of-reserve-stands` have tests that fail with the fix taken out. On 120 small grids with tight ramps, the last made no difference to security. We found no area that shows `verifier-refuses-play`, and sought none for `rigid-line-collapses-period` |

## The prover's limits

`crates/certificate/src/physics/tests/limits.rs` changed when the prover began to try more proofs twice. A model developer who didn't write it compared its form at `745b2cbc` with that at `215113ca`, by reading alone. It is as strict:

- The 912 cases, their seed, the blends, the tolerance and the need for over 40 limits of each kind are the same. Second tries draw on another generator and are counted apart, so they can't shift the cases or fill the count.
- A case is skipped only if its witnesses, as they stand, have no proof. Those were skipped before too. After that, a failure of the prover or the reference now fails the test.
- Each first try is held to the same quadratics as before.
- One thing differs. A second try's pulls are held to the reference at the halfway witnesses, not to the first witnesses' looser bounds. That is what such a proof claims. The test moves those witnesses itself, with the same tolerance, but asks for only one such limit of each kind.

## The scripts of earlier rounds

On `124bf61d`, all 20 cases of the faults of `59979ae` hold, and 231 of the 242 for the bugs of `0e0760a`. None of the other eleven held on 0.4.0. We found no regression.

The second set needed three changes first:

- Its helpers sent orders without `seen`, which is now required, as the changelog says.
- `wiped_while_running` raced with its replica to remove a folder, and gave no verdict on 0.4.0 either.
- `stopped-dear` gave none on 0.4.0 either. Generated fleets now state larger errors, which leave its day a declared overload of 0.13 MW. It holds with the errors that it was written for.
