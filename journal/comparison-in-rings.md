# Comparison networks in closed rings

## The problem

Rooftops sit in radial streets, even where the medium-voltage rings are closed. Such areas still had the certificate, whose bounds grow with each knee. In the public fleet, two weak ones kept about half of what they now do, and one was among the slowest.
[The second reading](comparison-proof-review.md#streets-under-closed-rings) had found that the comparison carries over, but saw no convex bound on the rest of a mesh.

## The options

| option | verdict |
| --- | --- |
| Discs round each bus's 1/ν*, as the certificate has | Not built. Each witness must show that it keeps within them, which is one more kind of line |
| Open each ring, and carry its flow as a range through the tree's sweeps | Not built. A flow and the loop's flow cancel, but their ranges add, so errors would count up to three times |
| Compare only in the streets, and give the ring their Q as a range | Not built. Each round would gain only the ring's feedback, which is up to 0.64 |
| Compare along the opened tree | Not built. The magnitudes of what that leaves out add up to at least half of the same feedback |
| **A mesh as one linear map, and the comparison on its own Laplacian** | Built. [The manual](../docs/internals/comparison.md#meshes) has the argument |

Two steps make it work. The flow at a branch's middle makes a mesh exactly linear, but for the area of each loop's polygon of voltages. And Dido's inequality bounds that area by the losses. The review had set this way aside, because the bound holds only at true power flows.
Clipping the area to it inside Brouwer's map mends that, since the clip is idle at a fixed point.

## What it gained

These are the nine such areas of the fleet of seed 1, with the mean of six periods' sets.

| area | grid | buses | MVA²: the certificate, and compared | CPU s, the same |
| --- | --- | --- | --- | --- |
| `a004` | `rural-0` | 3,222 | 25.1, 33.5 | 2.1, 2.1 |
| `a050` | `urban-1` | 1,417 | 3.6, 17.7 | 6.4, 2.3 |
| `a057` | `comm-1` | 997 | 163, 174 | 2.1, 1.1 |
| `a110` | `rural-0` | 2,026 | 24.6, 30.1 | 1.3, 1.0 |
| `a130` | `comm-1` | 722 | 86.5, 87.8 | 1.0, 0.8 |
| `a144` | `rural-1` | 1,495 | 61, 111 | 7.2, 3.1 |
| `a150` | `rural-1` | 2,511 | 105, 226 | 11.5, 3.8 |
| `a250` | `comm-0` | 1,041 | 6.10, 6.09 | 0.4, 0.6 |
| `a270` | `rural-0` | 3,916 | 18.7, 19.1 | 1.4, 1.7 |

Each time is one run, and the machine was busier for the first. The second also has [fewer retries](comparison-prover.md#where-the-time-went).

## What went wrong

**Ratings that stand for no limit.** The rounds start from the losses at every rating. A test's loop of 70 pu with an ordinary rating made them diverge, and the area was refused. So would any file that writes 9999 for no limit.
Such a network now keeps the certificate. The rule is that the squared drop at the ratings is at most 0.25, and the fleet's rings have 0.009 to 0.078. A first box from the devices' sizes would serve unrated rings too, but was not built.
A tester found small areas with generous ratings that the certificate then refuses, as 0.5.0's would, and that are proved with lower ones.

**A stale figure** made [`check` refuse a fresh summary](bugs/ring-summary-fails-check.md). Our own 80 random summaries had not shown it.

## Who checked it

One model wrote both the prover's code for meshes and the verifier's. They share the choice of openings and a solver for guesses, on which nothing rests. The prover closes one loop at a time in floats, and the verifier solves all loops together in discs.
Another model proposed the clipped area, and afterwards read the argument and the verifier step by step. It found them sound. Both codes are held against power flows on seeded random rings.

## What is left

- Loops through taps, behind regulators or across split busbars, unrated ones, and street grids keep the certificate.
- The matrices are dense, so a mesh of 110 buses takes about as many operations as a tree of 1,500.
