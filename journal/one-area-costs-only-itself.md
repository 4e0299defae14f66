# One area's figures cost only that area

**The problem.** The registry sees only a slice of each set, and bounded no miss. So a set of 9,000 MW, a `miss` of a million or a drift of 1e300 reached the solve, and cost every area its schedule.

**What is done.** `crates/scheduler/src/enrolment.rs` holds each area against its enrolment, for the gate's solve, rehearsals and stopgaps alike. The measure is the enrolment's *span*: the wider of its ranges of P and Q.

| figure | rule | why |
| --- | --- | --- |
| A declared drift | Cut to the span | The area is on fallback already, so there is nothing to drop |
| A summary's miss or tolerance | Over the span, the summary is dropped | Cutting it would publish room for less than the summary states |
| A set | Dropped once a known point, or a step of the solve, is past the limits by more than the span | A set that passes them only a little mostly gives setpoints within them, and its area would lose its summary needlessly |

**Options for a set that reaches past its limits only when prices draw it there.**

| option | outcome |
| --- | --- |
| Bound its reach by interval arithmetic when it is prepared | Impossible. In five generated summaries no facet was in P and Q alone, and no further column had an upper bound of its own |
| Add the limits as four facets to every period of every set | Not built. That is 7% more than the 50 to 56 facets of those summaries, for every area in every step, and sets would have to be prepared again when an enrolment changes |
| Watch the steps | Chosen. Each step is inside the set, so one that is far past the limits proves the set false. It costs a pass over each area's P and Q in each step |

**Odd rows.** The first guess was to drop the doubtful areas after an unproven violation too. That changed nothing, since none was doubtful: the steps converged, and the odd area's bound was tight. Tracing showed that its point had left its set by rounding, and was put back on its plan.
Drawing the point towards the set's centre, by up to 1e-4 of the way, mended one of seven such days, so it was taken out. Naming the area covers all 22 unlawful days of 1,500 random odd sets.

A doubtful area may be honest. So the schedule without it stands only if it has clearly less violation, or is optimal and saves over twice as much.
