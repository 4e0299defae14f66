# A second reading of the proof by comparison networks

A study proposed a new proof for trees with Q(U) curves. Each witness gets a box of states, such that the blend of the boxes holds the
blend's power flow. Its prototype took a rural grid from 0.23 of its true area to 0.86, but nobody else had checked the argument.
A model derived it again from the equations, read the prototype, and attacked both. None of this is in the product yet.

## Verdict

**The argument is sound on trees, and can be built.** The prototype's boxes held in every trial. But the study's six steps leave out hypotheses, and
it would be unsafe to build from them alone. Build from the lemmas below.

| finding | what to do |
| --- | --- |
| The comparison fails with a negative reactance, with P(U) beside Q(U), and in most rings | Compare only what lemma 1 allows, and put [the rest](#the-split) in the box. One rule serves all three, and rounding too |
| "Replace each wrong knee by a line through it" gives a bound that rises, and is not convex | Use lemma 4, as the prototype's code does |
| The prototype has no weather error for fixed generation, either way, and no surplus for a plant below its least output | Add them to [the inputs](#what-is-given) |
| The prototype's room for line charging assumes at most 1.1 pu | Bound each end's current itself |
| Uniqueness is local, doesn't follow from the boxes, and needs a further term at regulators | Check lemma 5 once, over all cells together |
| The product's rows are scaled by no-load voltages and twisted, so their x is not the branch's | Use the real branch flows, with real tap ratios |
| The exchange's box is wider than it need be | Lemma 2 bounds the curves' total Q directly. That took 26% off its width in Q, at the median of 112 random cells |
| Rings are not covered at all | Lemmas 1 to 3 carry over. The enclosure of the rest is [new work](#streets-under-closed-rings), and needs its own second reader |

## The argument

[`boxes.py`](alternatives/comparison-attack/boxes.py) is this section in dense matrices. On a tree, each product is one sweep.

### The equations

Bus j hangs from its parent p by z = r + jx, and sends the power F = P + jQ into that impedance. W is a squared voltage. Then, whichever way power flows,

    W_j = W_p + 2(r P_j + x Q_j) − |z|² L_j          L_j = |F_j|² / W_j
    F_j = s_j + j h_j(W_j) + Σ over children (F_c − z_c L_c)

Here h is the Q(U) curves' reactive power, and s is all else that the bus gives. The exchange is −F_0. On a tree, each solution with W > 0 is an AC power flow, since the angles can be
found afterwards. So phase shifts drop out. Multiply each voltage by the product of the tap ratios above it, and z by that squared, and taps drop out too. Line charging
is a shunt at each end. Parallel branches must first be merged, and are a ring if their ratios differ.

A **source** is a bus whose W is given: the interface, a split busbar, or a bus that a regulator holds.

### The split

Choose any numbers x̂_j ≥ 0, normally max(x_j, 0). Let X̂ take injected Q to the sums of x̂ times flow on the path from each bus's source. Then W = u + y, where

    y = 2X̂ h(u + y)

and u is all the rest. It is linear in the sources' W, in s, in L and in **the rest**, 2(X − X̂)h, where X has the true reactances. A poor x̂ costs room, and never safety.

**Hypothesis H.** Each h_j is continuous, bounded, defined for every real W, never rises, and depends only on its own bus's W.

**Lemma 1.** Under H, each u has exactly one y, written Y(u). It is continuous in u.

**Lemma 2 (comparison).** Under H, let u ≥ u⁻, and let η ≥ h(u⁻ + 2X̂η) at every bus. Then Y(u) ≤ 2X̂η. Also, all the curves below a source together give at most the sum of their η.
Both hold with every inequality reversed.

*Proofs.* First take one source, and merge the buses that an x̂ of 0 joins. The inverse K of 2X̂ is a Laplacian with the weights 1/2x̂, grounded at the source. Ky = h(u + y) says that y minimises
½yᵀKy − Σ∫h, which is strictly convex and grows without bound. That is lemma 1.

For lemma 2, let d = Y(u) − 2X̂η, and let S be the buses with d > 0. There u + y > u⁻ + 2X̂η, so h ≤ η, and Kd = h − η ≤ 0. But the sum of Kd over S is the flow Σ(d_j − d_k)/2x̂ over the branches
that leave S. That is positive unless S is empty, since the source has d = 0. So d ≤ 0. The flow of h − η into the source is then a sum of d/2x̂, which is not positive. Curves at the source itself have y = 0, so h ≤ η.

With regulators, start from the deepest tree. Its curves' total is one more injection in the tree above, which doesn't depend on that tree's y. We have just bounded it by the sum of its η. ∎

The upper bound on y needs the *lower* bound on u. So W lies from u⁻ + 2X̂η⁻ to u⁺ + 2X̂η⁺, where η⁺ is found at u⁻, and η⁻ at u⁺. No other branch's flow is bounded by its η.

**Lemma 3.** Under H and with one source, let two u differ by at most δ_j at each bus, and let δ be the greatest. Then y differs by at most δ, W_j by at most δ_j + δ, and the curves' flow in branch j by at most δ/x̂_j.

*Proof.* Let −M be the diagonal of the chords' slopes, so M ≥ 0. Then Δy = −(K + M)⁻¹M Δu. The inverse has no negative entry, and K1 ≥ 0, so each row of (K + M)⁻¹M sums to at most 1. The flow is (Δy_j − Δy_p)/2x̂. ∎

### The lines

Write each curve as a constant, less ramps of positive height. A ramp is c(t), which is t clipped to 0 and 1, where t rises with v = √W from the ramp's foot to its top.

**Lemma 4.** For any shares a and b from 0 to 1, and any τ > 0,

    min(a t, 1)  ≤  c(t)  ≤  max(1 − b(1 − t), 0)          √W ≤ (W + τ²)/2τ

The left bound at v = √W gives h⁺ ≥ h, which never rises and is convex in W > 0. The right one, at the tangent, gives h⁻ ≤ h, which never rises and is concave.
For any complex g, also L ≥ 2Re(g*F) − |g|²W, since |F − gW|² ≥ 0.

The shares, τ and g are a cell's **lines**. Any values in those ranges are sound, so the verifier must check the ranges. A lesser share also moves the ramp's other knee.

### What is given

Each witness has, at each end of the band, a range for each bus's P and Q, and a disc for its loads' error. Every upper bound must be convex in the outputs, and every lower one concave.

| input | its range |
| --- | --- |
| A flexible plant that is asked for P | From min(P, its firm power) to P. If its forecast is below its least output, add that surplus at the top |
| Fixed generation | Its plan, less its shortfall and plus its surplus, with the change in Q that either brings. These are the same for every witness |
| Q(P) that falls beyond a knee | From the curve at the most P, to a shared line through the knee at the least P. A curve that flattens again within the plant's range needs lemma 4 |
| The interface at the share t of its band | From the blend of the ends' W, less the square of half the band, to that blend |

### The boxes

A witness's **box** is a range for each W and each L, together with η⁻ and η⁺. One pass takes it to its **image**:

1. Bound s and the rest, from the inputs and the box's W. In every product, the constant's sign picks the end of the range. So r, x and shunts may have either sign.
2. Bound u, from those and the box's L. Loads whose errors have the radii ρ_k add 2Σ|Z_jk|ρ_k either way, where Z_jk is the shared impedance.
3. Require η⁺ ≥ h⁺(u⁻ + 2X̂η⁺) and η⁻ ≤ h⁻(u⁺ + 2X̂η⁻). That gives the new W⁻ and W⁺.
4. Bound each P and Q, with the curves between h⁻(W⁺) and h⁺(W⁻). At a source, take the sums of η instead.
5. Let N = √(max|P|² + max|Q|²) plus the radii below. The new L runs from the least of the tangent to N²/W⁻.

Step 3 needs no convergence. After any guess η, max(η, h⁺(u⁻ + 2X̂η)) meets it, since h⁺ never rises and X̂ has no negative entry.

> **Theorem.** Let H hold. Let some witnesses share their lines and x̂, and let each one's image lie within its box, with W⁻ > 0. Then for every blend, every voltage in the band
> and every stated error, there is a power flow within the blend of the images.

*Proof.* Give each bound of steps 1 to 5 a variable, and ask only that it be at least its formula if it is an upper bound, or at most if a lower one. Each upper formula is convex in those variables
and the outputs, and each lower one concave. For N²/W⁻, note that N is convex and not negative. So the inequalities define a convex set, and a blend of witnesses meets them too.

Now fix the blend and the error. Take any W and L in the blended box. Find u, then W′ = u + Y(u), then F with h(W′), and then L′ = |F|²/W′. This map is continuous by lemma 1. By lemmas 2 and 4, its values lie in the blended image, and so
in the box. Brouwer's theorem gives a fixed point, which solves the equations. ∎

**Limits.** A voltage limit is linear in the box. A rating I holds if N ≤ I√W⁻ at each end, where N bounds that end's own power: F less its charging at the bus, and F − zL plus its charging at the parent.
Both are convex, so only the witnesses need checking. A witness that is pulled towards the centre may take the blend of the two boxes.

**Lemma 5 (uniqueness).** Let the *hull* be the states with |P_j| ≤ p_j, |Q_j| ≤ q_j and W_j ≥ w_j, where these hold every image of every cell, errors included. Between two power flows in it with the same inputs,

    |ΔL_j| ≤ (2p_j|ΔP_j| + 2q_j|ΔQ_j|)/w_j + (p_j² + q_j²)|ΔW_j|/w_j²

Bound Δu by the magnitudes of steps 1 and 2, ΔW by lemma 3, and ΔF likewise. For lemma 3, the curves behind a regulator count in front of it as part of the rest, at their steepest slopes.
Together these give m ≤ A(m), for the vector m of all |ΔW| and |ΔL|. A is monotone, and scales with its argument. If some positive vector n has A(n) < n, the hull holds at most one power flow for each input.

*Proof.* Take the least c with m ≤ cn. If c > 0, then m ≤ cA(n) < cn, so c was not the least. ∎

That power flow moves continuously with the weights, since the blended images are bounded and the equations are continuous. It is the same across cells with different lines, because the hull is common to all.
As with today's proof, other solutions lie outside the hull, and nothing is claimed of how the controllers come to rest.

**The exchange.** Without errors, it lies in the blend of the images' boxes at bus 0. So a facet that every corner of every witness's box clears is cleared by all blends, with no sag. A patch of the boundary and the band
is bilinear in its two shares, and so is a blend of its four corners. Each patch may have its own lines, but its images must join the hull. [The winding theorem](../docs/internals/triangulation.md#theorem) then applies unchanged.

## Counter-examples

[`examples.py`](alternatives/comparison-attack/examples.py) computes 1 and 3 to 6.

| | the tempting step | why it fails |
| --- | --- | --- |
| 1 | Compare across a negative x, as in a series capacitor, a star's leg or a regulator's probes | With x = −0.1, and h = −10y clipped to ±1, y rests at −0.2, 0 and 0.2 |
| 2 | Allow a rising curve | The same, with both signs changed |
| 3 | Compare P(U) and Q(U) together | Put a transformer with x = 0.05 before a cable with r = 0.05. At its end, h = −10y, and the cap gives nothing, so y = 0. The bounds η_P = 1 and η_Q = −0.5 meet the test, yet claim y ≤ −0.05 at the busbar |
| 4 | Compare in a ring, with its true reactances | Feed two buses through r = 1 each, and join them by x = 1. Q at one *lowers* the other, by 0.2. Of 500 rings with r/x of 0.7 and 2.5, 98% have an inverse that is no Laplacian |
| 5 | Take W to move no more than u | A steep curve at bus 1 undoes Δu = −1 there, and lifts bus 2 as well. With Δu = 1 at bus 2, its W moves by 2 |
| 6 | Use lemma 3 across a regulator | A steep curve behind x = 1 undoes Δu = 1. Its Q passes through the regulator, whose own feeder has x = 10, and moves the voltage there by 10 |
| 7 | Replace a knee by a line, and leave the other knee | −a t + max(t − 1, 0) rises beyond the top if a < 1. It is then concave in W, and step 3's shortcut fails too |
| 8 | Give each witness its own lines | F = 1 and F = −1 each have L = 1, exactly on their own tangents. Their mean has L = 0 |
| 9 | Clip the least loss at 0, or take each witness's better of two bounds | With g = 1, those two have the bounds 1 and −3. Clipped, they blend to 0.5, where L = 0. Only a choice that the whole cell shares is sound |
| 10 | Set aside 1.1 times the charging from a rating, as the prototype does | Take z = 0.01 + 0.02j, 0.1 of charging at each end and a rating of 0.5, at 1.15 pu. With Q = 0.315, the series current is 0.388 of the 0.39 allowed, and one end carries 0.503 |
| 11 | Blend split busbars by one t | Let one give 0 and 1 at the band's ends, and the other 1 and 0. Their sum is 1 at every common t, but truly lies from 0 to 2 |
| 12 | Use the product's twisted rows | Bus k's Q then moves step j by the imaginary part of a product of both twists. That is no sum of shared x̂, so the difference would have to join the rest. This one is an argument, with no example |

## The attack

```sh
cd journal/alternatives/comparison-attack
python attack.py 4000            # about six CPU minutes
python attack.py 4000 --faults
```

Each seed draws a tree of 2 to 9 buses. It may have taps, phase shifts, charging, shunts, negative r and x, regulators, loads of constant current, Q(U) ramps down to 0.003 pu wide, P(U), Q(P) and every kind of error.
A cell has up to four witnesses, with power flowing either way, and three cells in ten get some arbitrary lines. The judge solves for complex voltages and the regulators' ratios, and shares no equation with the boxes. The errors are at their full size.

| trial | result |
| --- | --- |
| The argument above, on 4,000 seeds | 2,976 cells had boxes. All their 17,856 blends had a power flow, and none was outside a bound on a voltage, flow, exchange, loss or current by over 2 × 10⁻¹² |
| The other seeds | 1,014 cells had no boxes, and in 10 a witness had no power flow. Nothing is claimed of those |
| Lemma 5 | 2,654 cells contracted, and 322 did not. From far starts, 8,060 runs ended within the hull, all at the same state. Another 3,746 found solutions outside it |
| The drift, by lemma 5 | It held in 3,786 pairs of states |
| The prototype's own boxes, on 1,500 seeds, with only what it supports | 1,101 cells had boxes, and all 6,606 states lay within them. This was a single run, by a script that is not kept |
| Thirteen planted faults | Twelve were caught within 30 seeds. The other takes W to move no more than u, which example 5 refutes, but no seed caught it. So `--faults` fails, and the attack tests lemma 5 only weakly. The product needs a direct test of lemma 3 |

**A wrong guess.** We expected the comparison to fail across a regulator, and planted that as a fault. It survived 1,000 seeds, because it is true. Finding out why gave the second half of lemma 2, and so the tighter exchange.

**Not attacked:** rounding, split busbars, rings, the winding and the poles' facets, and the surplus of a flexible plant. Those were only read or derived. No area or time was measured.
The figures for the exchange's width, example 10 and the SimBench grid below come from single runs of scripts that are not kept.

## The extensions

### Rounding

Let the certificate be the floating-point numbers themselves: the lines, the box and both η. The theorem is about exact formulas at those numbers, so only one last pass needs outward rounding. The search before it needs none.

- Let x̂ be the stored float. The true reactance's distance from it joins the rest.
- In step 3, round the argument of h⁺ *down*, its value up, and the new W⁺ up. Steepness multiplies the first error, so add a margin to η and test the inequality again.
- Knees that are referred through taps are inexact. Round each the way that moves h⁺ up, or h⁻ down.
- A pull along a chord ends exactly on a limit, so it needs a margin.
- Write each test so that a NaN fails it. The prototype's `fastmath` and `max` don't ensure that.

The evidence need store only the lines, or a rule for them. The verifier can find boxes by itself, but only if it has the prover's lines. Its `f64` boxes must then be no wider, so the prover should leave a fixed spare.

### Regulators

A held bus is a source, whose W is anywhere in its dead band. Lemmas 1, 2 and 4 hold as they stand, and the attack covers them. Lemma 5 pays for the curves behind it at their full steepness, which may stop it contracting.
Their total Q moves by at most the sum of δ/2x̂ over the held bus's branches, with that tree's own δ, plus what deeper regulators pass on. So use the lesser bound.

Leave the chain's probes out of the tree, since their impedances are negative. A probe's squared voltage is linear in the parent's W and the branch's F and L, so it is one more convex limit.

The *play* is a difference between two states with the same outputs, so a box overstates it by its own width. Take it from lemma 5, with the dead band as an input b: any n ≥ A(n, b) bounds the difference, once A contracts.
Q(U) behind a regulator follows the dead band, so expect a large play there. A switched shunt is a range of admittance: take the worse product with W.

### Split busbars

Each is a source, with its own t. No limit spans two, so the boxes need no change. For a facet, each witness's height is the sum over busbars of that busbar's least height, over its own slices of the band. That is linear in their number. Drop the heads' tiny impedances.

### P(U) and voltage-dependent loads

Keep both out of the comparison, and bound them in step 1. The attack covers both.

| response | its bound |
| --- | --- |
| Constant impedance | It is a shunt, and exactly linear in W |
| Constant current | √W⁻ below, and the tangent at W⁺ above |
| A cap P(U) | Lemma 4, on the cap's ramp in P. Under weather error, take the least that the plant may have for the lower bound, and the most for the upper |
| The loads' error | Scale its disc by the most that a lawful voltage can, as today |

The price is that their loop gain must be well under 1. Loads are far below that. A steep P(U) on a weak street may not be, and today's readers accept a gain of 5. Where a tree has P(U) and no Q(U), compare in r instead.
With both, the rest can be made smaller by comparing h + κp, with a κ ≥ 0 for each bus, near its r/x. That still meets H, though the sums of η then no longer bound Q. We tried neither. Until one is measured, today's prover must stay for those areas.

### Limits on the exchange

The cheapest sound way is four more limits on each witness's box at bus 0, with errors. They are linear, and need no drift. But they pull whole witnesses, so the tracer must know them.

To keep today's facets instead, take the drift from lemma 5, with the errors as b. That is one bound for the period, and it counts the curves' Q at up to δ/x̂. A box with errors, less the opposite side of the same witness's box without, also bounds the drift, and is linear in the weights. Use the lesser.

### Streets under closed rings

The proofs of lemmas 1 to 3 use only that K is a grounded Laplacian. So take K from the whole meshed network, with the weights 1/2x̂, and put the difference from the true response in the rest. It is 0 if r/x is the same round each ring.

| network | the rest's loop gain, as a share of the curves' |
| --- | --- |
| SimBench's semi-urban grid with every switch closed, and Q(U) on all solar plants | 0.3%: 0.005 of 1.97 |
| 500 random rings that mix cables and overhead lines | 3% at the median, and 20% at most |

So the comparison is no obstacle. **What is missing is a convex enclosure of u in a mesh.** We see three ways, and have proved none.

| way | assessment |
| --- | --- |
| Boxes for the mesh too, from today's i = G/ν* | Recommended. Make a disc round each bus's 1/ν* one of the cell's lines. The current then differs from a linear one by at most a radius times \|G\|, which is convex. Each witness must show that its ν keeps within the disc. Bound the exchange by the branches' losses, so that the disc enters only through those |
| Today's prover for the trunk, and boxes for the streets | The trunk must take each street's Q as a range, with no credit for its pushing back. That needs a gain under 1 at medium voltage, which is already 0.64 in that SimBench grid, before the streets' own damping. It also keeps two provers in one proof |
| Open each ring, and bound its angle by the area that its voltages enclose | The bound is linear in L, which is tempting. But it holds only at true power flows, and Brouwer's map must be bounded everywhere in the box |

### Plain trees

With h = 0, steps 3 and 4 are trivial, and all else holds. But a cell shares one tangent for each loss, so a witness pays |F − gW|²/W at once. Today it pays nothing there, and a quarter of an edge's term between. Poles lie far from every sector's tangent.
The study found no gain for them, and one weak network that didn't contract. So don't expect to keep within 0.5% of today's area. Measure that first. If it fails, divide the provers by whether an area has curves.

## One design for the reduction of streets

The other plan for these streets is to reduce each to four coordinates and a few convex rows. The theorem already gives that. **A street's inequalities are jointly convex in its coordinates and its busbar's bounds on u and y.**
So prove the street at a few *anchors* in that space. A witness that is a blend of anchors gets the blend of their boxes, and needs no sweep of the street.

| street | its surrogate |
| --- | --- |
| With no curve that can act | Take g = 0, and one greatest loss for each branch. Every bound is then linear, which gives just the lossless ceilings and the floors at most loss that the reduction proposed. The exchange needs a better g, or the loss's quadratic form |
| With curves | The blend of the anchors' η. It still meets step 3 if the busbar's true y⁺ is higher than the anchors' blend, since h⁺ never rises. So the trunk sees the street as one falling, convex curve, and its own comparison keeps the street's help. The street's box and limits must still hold the W that results |

Either way, the surrogates expand to boxes on the real network. So the verifier needs only the theorem above, and no code for the reduction. The same rows can serve the tracer.

The catch is that anchors and witnesses must share their lines. One set for a whole period kept 0.74 of the rural grid's area, where eight sectors kept 0.86. Four coordinates and a voltage need at least six anchors for each set of lines,
so eight sets cost 48 sweeps or more, against about 106 for the witnesses at both ends of the band. So we estimate at most twofold for streets with curves, and the full gain only for those without.

Build it in this order, so that each step can be measured:

1. Boxes on whole trees, in the verifier first, with a street's pass behind one interface: coordinates and the busbar's ranges in, and ranges of flow and limits out.
2. The linear surrogate, for streets in which no curve can act. It needs only a range for the busbar's W, so today's trunk can use it too, in rings as well.
3. Boxes in meshes.
4. Anchors for streets with curves, only if a profile still asks for them.
