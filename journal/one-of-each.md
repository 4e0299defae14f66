# One solver, one meaning, one physics

A model's review of the structure found things that the project had more than once.

| found | done | cost |
| --- | --- | --- |
| `plot`, `explain` and `dispatcher` each built linear programs, on two solvers | The `linear` crate serves all three, with Clarabel | `plot` of one generated area went from 41 to 112 ms of CPU, in single runs. The second was a development build |
| Five types were called `Standing`, and three `Aim` | The API's `Standing` and the optimiser's `Aim` keep their names | |
| The bugs' scripts stood in their testers' folders | Each promise has a folder | |

Keeping the simplex solver instead wasn't tried: Clarabel already solves the whole day's programs, and the optimiser's tests need its quadratic ones.

## Two physics stay

`tests/bugs/harness/model.py` and the referee each judge outputs by a power flow of their own. The harness's has CHP plants, and the referee reads none.
Seven scripts use it, and would be weaker without.
