# The prover by comparison networks

## The problem

On SimBench's grids with Q(U), the certificate's bounds grew with every knee that an edge passed. A rural grid kept 0.23 of its true area, 5 of 72 feasible cases were refused, and the median area took 16.6 times as long as without curves.
[A second reading](comparison-proof-review.md) had confirmed another argument, whose prototype took minutes for a day. [The manual](../docs/internals/comparison.md) has the proof. This entry has the choices in building it.

The measurements behind the first table were lost. It is written from the code and its commits, and only the figures that those state are given.

## The design

| choice | why | what it costs |
| --- | --- | --- |
| Rounds narrow a box from the voltage limits, and Brouwer's map clips to those | The prototype searched for a box that maps into itself. Rounds need no search and no stored boxes, and every solution within the limits is in every patch's boxes | The first round is spent on a poor box |
| The first round takes each ramp's whole height | Lines run far from their curves across wide voltage limits | |
| The evidence stores guides, and not lines | Lines are several numbers for each bus and slice, and guides a few bytes | The rule that makes lines is part of the format. One test pins its bits, and another a stored summary |
| Sixteen `f32` lanes hold eight slices at both ends, and one feeder is swept at a time | All lanes share the network's constants, and a feeder stays in the cache | A retry of one sector costs as much as one of eight |
| One Newton step for η, and then a repair going up | Lemma 2 needs no convergence | |
| A rating is judged at each end's own power | A tap range is a disc of current far from zero | |
| A sector's lines suit the points that are near a limit | A chord made a street at its rating pay for one with room to spare. A rural grid gained five points of area | |
| The certificate stays for plain trees, and for periods with no knee in reach | Forced on plain trees, this proof took 2.4 times as long and lost 3% of the area | Two provers |

## Where the time went

A round costs about 55 ns for each bus and point, on a core whose twin is busy. A period needs about 170 of those with no retry, which is 0.9 s a day for each 1,000 buses. Slow areas of the public fleet did two to six times that work.
We had guessed that it went on retries of pulls. Counting showed those to be at most two fifths. The rest was whole periods proved again, slices of the band, and ladders of nudges that could not succeed.

These are CPU seconds for 15 slow areas, on one thread. Each is one run on a busy machine, and repeats differed by a tenth.

| change, each on top of the last | in all | the sets' areas |
| --- | --- | --- |
| Before | 90 | |
| Lines for the extremes | 78. The largest lens went from 9.1 to 3.8 | Up to 6% more |
| No further try of a period, and no other centre | 47 to 50 | Up to 4% less |
| Doubling steps on the ladder, no ladder for a lens, and sums kept in registers | 39. The first two halved two areas, and the last gave about a tenth | The same |
| Further tries again for cold lanes, and where a tenth is lost | 43 | Within 1.5% of the start or better, but for one that lost 4% |

**Lines for the extremes.** A lens needed eight slices, because most buses pass a knee between the band's ends. But with one dispatch, the low end alone sets the wall of most Q, and it only needs the line through the foot.
The high end has the whole swing to spare. So that line may suit the low end alone, and one slice does.

| tried, and not kept | result |
| --- | --- |
| One step for each later guide's flow, in place of two | 6% quicker, but one lens lost a sixth of its area |
| One lean in place of two, or no second look at small pulls | Within the noise, for up to 1.5% of area |
| 24 slices in all, in place of 48 | No quicker, and lenses lost a tenth |
| Other centres from a pull of 0.02, with a longer rest | No gain, and one area lost 7% |
| One round for the poles | Unsound: a blend needs all its points to meet the same inequalities |

**What is left.** The profile is now flat: two fifths in the rounds, a sixth in the guides' flows, and up to a quarter in the outer bound. Only 13 to 40% of the buses have a device or a fork.
Merging the others would about halve the time, but the merged bound must be no tighter than the verifier's on the whole street. That was not built.

## Two cliffs

**A bow deeper than the set is wide.** One forecast of the fleet was refused, though its witnesses were sound. With Q alone free, the set's width in P is its nudge, and the knee's bow took twice that off its tips.
Each tip's edges then cost less on a side wall than on their own, and the side walls crossed. Narrow sets are now also tried as slivers, which measure a cut against the extent that way.

**A lens's energy.** The largest urban grid needs 3 to 4% of its stores' energy in each night period, and a period could have 4%. Noise decided between a summary and a refusal after 68 s. A lens may now have 8%.
Our first try kept that allowance for later periods, which then took it in place of a wider nudge, and overdrew the day. It now serves only the period that failed with the widest.

## Q(P) at noon

Two rural grids kept 0.85 and 0.89 of their range. We looked first at the patches and then at the tracer's step, and both were right. No witness was pulled at all: the tracer's reserves took a cloud's effect on Q as a disc, where the prover knows its direction.
Without that disc at floors and ratings, the least of four such cases was 0.928. With half of it off at ceilings too it was 0.931, and with all of it 0.913, since the prover then pulls. The half was chosen on those same cases.

## The stores' value in narrow sets

Floors cut up to 5 MW off the plants' output at no energy use, in one period and not the next. Trying the careful floors too took `urban-1` from 0.61 to 0.73, and from 0.15 to 0.45 at 2,800 buses.
`urban-2` stays below zero, since its sets must curtail or spend energy to hold any exchange across the band. How much of that the true region forces was not measured.
