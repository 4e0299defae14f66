"""The corrected argument of journal/comparison-proof-review.md, in dense matrices.

It is written to be read, and bounds no rounding. `fault` names a mistake to plant.
A range is an array of its lower and its upper bounds.
"""

from typing import NamedTuple

import numpy as np
from plant import Array, Plant

SPARE = 1e-4


class Lines(NamedTuple):
    """What all the witnesses of a cell must share."""

    shares: Array  # by side, bus and ramp, from 0 to 1
    touch: Array  # the voltage at which the root's tangent touches
    tangent: Array  # the F/W at which the loss's does
    bends: Array  # the share of each Q(P) slope


class Box(NamedTuple):
    w: Array
    p: Array
    q: Array
    loss: Array


def span(matrix: Array, bounds: Array) -> Array:
    """The range of a linear map. Each entry's sign picks an end, so convexity is kept."""
    return np.asarray(bounds @ matrix.clip(0).T + bounds[::-1] @ matrix.clip(None, 0).T)


def scaled(factors: Array, bounds: Array) -> Array:
    return span(np.diag(factors), bounds)


def size(p: Array, q: Array) -> Array:
    return np.asarray(np.hypot(np.maximum(-p[0], p[1]), np.maximum(-q[0], q[1])))


class Prover:
    def __init__(self, plant: Plant, fault: str = "") -> None:
        self.plant, self.fault, n = plant, fault, len(plant.z)
        self.ratio, self.source = np.ones(n), np.zeros(n, int)
        above, path = np.eye(n), np.zeros((n, n))
        for j, p in list(enumerate(plant.parent))[1:]:
            above[j] += above[p]
            if plant.is_held[j]:
                self.source[j] = j
            else:
                self.ratio[j], self.source[j] = self.ratio[p] * abs(plant.tap[j]), self.source[p]
                path[j] = path[p] + np.eye(n)[j]
        self.z = z = np.r_[0, plant.z[1:]] * self.ratio**2
        shunt = plant.shunt + plant.charging * (fault != "no charging")
        np.add.at(shunt, plant.parent, plant.charging / abs(plant.tap) ** 2)
        self.by_w = -shunt.conj() / self.ratio**2
        # F = below s - lost L, and W = its source's + 2 Re(shared* s) - drop L.
        self.below, self.lost = above.T, (above.T - np.eye(n)) * z
        self.shared = (path * z) @ self.below
        self.drop = 2 * ((path * z.conj()) @ self.lost).real + path * abs(z) ** 2
        # The comparison network has no negative x. The rest joins u.
        self.x = z.imag if fault == "negative x compared" else z.imag.clip(0)
        self.compared = 2 * (path * self.x) @ self.below
        self.rest = 2 * self.shared.imag - self.compared
        # Lemma 3 ends at each held bus, so it takes the curves beyond as given too.
        self.reach = path.T
        self.undamped = 2 * (self.shared.imag - (path * self.x) @ self.reach)

    def voltage(self, lines: Lines, side: int, w: Array) -> tuple[Array, Array]:
        """A concave bound below the voltage, or a straight one above it. Then its slope."""
        w = w / self.ratio**2
        touch = lines.touch if side and self.fault != "root taken as straight" else np.sqrt(w)
        return (w + touch**2) / (2 * touch), 1 / (2 * touch * self.ratio**2)

    def ramps(self, lines: Lines, side: int, w: Array) -> tuple[Array, Array]:
        """A falling bound on each ramp, concave below or convex above. Then its slope."""
        plant, share = self.plant, lines.shares[side] * (1.3 if self.fault == "steep lines" else 1)
        v, dv = self.voltage(lines, 1 - side, w)
        t = (v[:, None] - plant.feet) / plant.widths
        climbed = np.minimum(share * t, 1) if side else np.maximum(1 - share * (1 - t), 0)
        is_sloped = climbed < 1 if side else climbed > 0
        return -plant.heights * climbed, -plant.heights * is_sloped * share / plant.widths * dv[
            :, None
        ]

    def curve(self, lines: Lines, side: int, w: Array) -> tuple[Array, Array]:
        given, slope = self.ramps(lines, side, w)
        return self.plant.heights[:, 0] + given[:, :2].sum(1), slope[:, :2].sum(1)

    def curves(self, lines: Lines, w: Array) -> Array:
        return np.array([self.curve(lines, side, w[1 - side])[0] for side in (0, 1)])

    def compare(self, lines: Lines, side: int, u: Array, eta: Array) -> Array:
        """One Newton step, and then an eta that meets lemma 2, whether or not that converged."""
        h, slope = self.curve(lines, side, u + self.compared @ eta)
        eta = eta + np.linalg.solve(np.eye(len(u)) - slope[:, None] * self.compared, h - eta)
        h = self.curve(lines, side, u + self.compared @ eta)[0]
        return np.asarray(np.maximum(eta, h) if side else np.minimum(eta, h))

    def inputs(self, lines: Lines, outputs: Array, top: Array, doubt: float) -> Array:
        """The ranges of each bus's P, Q, and source's W. `doubt` is 1 with errors and 0 without."""
        plant, most = self.plant, outputs.real
        least = np.minimum(most, plant.firm) if doubt and self.fault != "no shortfall" else most
        miss = doubt * np.outer([-1, self.fault != "no surplus"], plant.miss)
        bent = plant.bend * [(most - plant.knee).clip(0), lines.bends * (least - plant.knee)]
        sources = plant.band.T**2
        sources[:, 0] = top
        p, q = plant.fixed.real + miss + [least, most], plant.fixed.imag + outputs.imag - bent
        return np.array([p, q, sources[:, self.source]])

    def narrow(self, lines: Lines, given: Array, radius: Array, old: Box, eta: Array) -> Box:
        """Bounds all that comes of the voltages and losses in `old`. It updates `eta`."""
        plant, w = self.plant, old.w
        v = np.array([self.voltage(lines, side, w[side])[0] for side in (0, 1)])
        capped = np.array([self.ramps(lines, side, w[1 - side])[0][:, 2] for side in (0, 1)])
        p = given[0] + scaled(self.by_w.real, w) + scaled(-plant.current.real, v) + capped
        q = given[1] + scaled(self.by_w.imag, w) + scaled(-plant.current.imag, v)
        u = given[2] + span(2 * self.shared.real, p) + span(2 * self.shared.imag, q)
        u += span(-self.drop, old.loss) + span(self.rest, self.curves(lines, w))
        u += np.outer([-2, 2], abs(self.shared) @ radius)
        for side in (0, 1):
            end = side if self.fault == "curves met at the same end" else 1 - side
            eta[side] = self.compare(lines, side, u[end], eta[side])
        w = u + eta @ self.compared.T
        p = span(self.below, p) + span(-self.lost.real, old.loss)
        # Lemma 2 bounds all the Q that reaches a source, and no other flow.
        is_source = (self.source == np.arange(len(self.x))) | (
            self.fault == "eta bounds every flow"
        )
        curves = np.where(is_source, eta @ self.below.T, self.curves(lines, w) @ self.below.T)
        q = span(self.below, q) + curves + span(-self.lost.imag, old.loss)
        radius, g = self.below @ radius, lines.tangent
        least = 2 * (scaled(g.real, p) + scaled(g.imag, q))[0] - abs(g) * (
            2 * radius + abs(g) * w[1]
        )
        least = least.clip(0) if self.fault == "loss clipped at 0" else least
        return Box(w, p, q, np.array([least, (size(p, q) + radius) ** 2 / w[0]]))

    def enclose(self, lines: Lines, outputs: Array, top: Array, doubt: float) -> Box | None:
        """The image of a box that holds it."""
        given, n = self.inputs(lines, outputs, top, doubt), len(outputs)
        old, eta = Box(given[2], *np.zeros((3, 2, n))), np.zeros((2, n))
        for sweep in range(60):
            new = self.narrow(lines, given, doubt * self.plant.radius, old, eta)
            inner, outer = np.c_[new.w, new.loss], np.c_[old.w, old.loss]
            if not (np.isfinite(inner).all() and new.w.min() > 0.25 and new.w.max() < 4):
                break
            if sweep > 5 and (outer[0] <= inner[0]).all() and (inner[1] <= outer[1]).all():
                return new
            wider = SPARE * np.array([[-1], [1]])
            more = abs(new.loss).max(0) + 1e-6
            old = new._replace(w=new.w + 0.2 * wider, loss=new.loss + more * wider)
        return None

    def currents(self, box: Box) -> Array:
        """For each branch's ends, a convex bound on the power and a concave one on the voltage."""
        plant, up, radius = self.plant, self.plant.parent, self.below @ self.plant.radius
        y = plant.charging.imag / self.ratio**2 * (self.fault != "no charging in a rating")
        p, q = box.p + scaled(-self.z.real, box.loss), box.q + scaled(-self.z.imag, box.loss)
        near = size(p, q + scaled(y, box.w[:, up])) + radius
        far = size(box.p, box.q - scaled(y, box.w)[::-1]) + radius
        v = np.sqrt(box.w[0]) / self.ratio
        return np.array([[near, far], [v[up], v]])[..., 1:]

    def spread(self, hull: Array, moved: Array, radius: Array) -> tuple[Array, Array]:
        """Lemma 5: how far W and L, and then each F, differ between two states within `hull`."""
        plant, (p, q, w), (dw, dloss) = self.plant, hull, moved
        dv = 1 / (2 * np.sqrt(w) * self.ratio)
        slopes = plant.heights / plant.widths * dv[:, None]
        steep = slopes[:, :2].sum(1)
        dp = (abs(self.by_w.real) + abs(plant.current.real) * dv + slopes[:, 2]) * dw
        dq = (abs(self.by_w.imag) + abs(plant.current.imag) * dv) * dw
        du = 2 * (
            abs(self.shared.real) @ dp + abs(self.shared.imag) @ dq + abs(self.shared) @ radius
        )
        du += abs(self.drop) @ dloss + abs(self.undamped) @ (steep * dw)
        dw = du + du.max() * self.compared.any(1) * (self.fault != "curves taken to damp every bus")
        dh = np.minimum(self.reach @ (steep * dw), du.max() / np.maximum(self.x, 1e-30))
        dh += (self.below - self.reach) @ (steep * dw)
        dp = self.below @ (dp + radius) + abs(self.lost.real) @ dloss
        dq = self.below @ (dq + radius) + abs(self.lost.imag) @ dloss + dh
        return np.array([dw, (2 * (p * dp + q * dq) + (p * p + q * q) / w * dw) / w]), np.hypot(
            dp, dq
        )

    def contraction(self, hull: Array) -> float:
        moved, gain = np.ones((2, hull.shape[1])), np.inf
        for _ in range(30):
            new = self.spread(hull, moved, 0 * moved[0])[0]
            gain, moved = min(gain, (new / moved).max()), new + 0.1 * moved
            moved = moved / moved.max() + 1e-12
        return float(gain)

    def drift(self, hull: Array) -> tuple[Array, Array] | None:
        """The most that the loads' error moves each W and F, with the outputs held."""
        moved = np.zeros((2, hull.shape[1]))
        for _ in range(200):
            new, flows = self.spread(hull, moved, self.plant.radius)
            if (new <= moved).all():
                return new[0], flows
            moved = 1.001 * new + 1e-12
        return None
