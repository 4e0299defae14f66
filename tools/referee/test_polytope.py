"""The projection must end, whatever the solver's tolerance makes of nearly equal corners."""

import numpy as np
from flexreferee.polytope import _outline

SQUARE = np.array([[1.0, -1.0], [1.0, 1.0], [-1.0, 1.0], [-1.0, -1.0]])


def test_a_corner_out_of_its_turn_does_not_loop():
    corners, asked = np.vstack([SQUARE, [1.0 - 1e-4, 1.0 - 1e-4]]), []

    def support(direction):
        asked.append(direction)
        assert len(asked) < 100, "it goes round without end"
        # At first it stops at a point that is a little inside.
        return corners[
            -1 if len(asked) == 2 else np.argmax(SQUARE @ direction + [0, 1e-9, 2e-9, 1e-9])
        ]

    assert abs(_outline(support, 1e-6).area - 4) < 1e-3
