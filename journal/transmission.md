# The transmission grid: modelling it, and violations

## The problem

Nine small grids with known costs all went wrong, and of 72 PGLib cases only 50 were within 0.01%. A 150° transformer ended
`Optimal` with 866 MW unserved. A line was overloaded whenever its penalty was cheaper than relief.

## Choices

| what | chosen | instead of |
| --- | --- | --- |
| Phase shifts | Start from a least-squares fit of the unloaded voltages, after a spanning tree has taken out whole turns | Removing the shifts from the case, which works only where no loop holds one |
| DC lines, dispatchable loads, costs of Q | One kind of output, which feeds one bus or two in a fixed direction | A kind of its own for each |
| Capability curves | A bus with no branches, whose two balances are the curve's two sides. The outputs above made it nearly free | Refusing them |
| Angle limits | Soft limits in the MW that the angle drives, so `overload_mw` covers them and the schedule's format stays | A new figure in the header |
| Couplers | An admittance of 10,000 times the rating. They keep their ratings, flows and outages | Merging buses, which would differ from period to period |
| `mpc.if` | Refused by name. A sum of flows joins distant buses, and MATPOWER applies it only to its DC model | |
| Dear relief | Solve again at 30 and 1,000 times the penalties while a violation is left | Always 1,000 times, or one jump to it |

One jump to 1,000 was built first. On a grid at four times its load it proved only 95% of the savings, and on two buses it
left an area at the far end of its set, since `calm` damped a period that had no negative price. `calm` now needs one. The
ladder triples the time of a day that is really infeasible, and costs other days nothing.

Penalties used to follow the dearest area's price, so one area could spoil the scaling for all. They follow the median now.

## Wrong guesses

- Every generator with `Pmin` < `Pmax` = 0 was first taken for a dispatchable load, and refused unless one Q limit was 0, as
  MATPOWER does. That refused several PGLib cases, whose published costs treat them as generators.
- Across a full coupler the bound is loose by about 0.01 to 0.1% of the cost, so the search takes 40 steps. We blamed the
  limit's weight, and let it give more on short branches. That slowed its multiplier and made three tests worse. A least
  curvature for outputs stopped a flicker in the balance, but not this. The cost is right, and the cause is still open.
- A failed solve first had to prove 90% of its penalty. With PEGASE's 1,354 buses at a quarter of their load, losses pay, and
  the bound stays 11% short of a violation that is plainly unavoidable. Half is asked now.

## Result

All nine grids are within 0.03% with no violation, and [143 of 144 PGLib cases](../docs/figures/scheduler.md) within 0.1%. On the
other, ordinary penalties end 0.6% under the published cost with a small violation, and the second solve starts flat and finds
another optimum. Raising the penalties from the first answer would probably mend it.
