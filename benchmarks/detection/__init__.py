"""Detection benchmarks. Run each with `uv run --group benchmark python -m benchmarks detection.NAME`."""

import os

# Each worker is one process on one core, like a node.
os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
