"""The measurements, fits and fault campaigns. `python -m benchmarks` lists them."""
