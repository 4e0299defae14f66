"""Import this first. It makes `flexreferee` importable, and keeps NumPy and Ipopt to one thread."""

import os
import sys

from drills import REFEREE

os.environ.setdefault("OMP_NUM_THREADS", "1")
os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
sys.path.insert(0, str(REFEREE))
