"""The stages and the floor of alert latency, from the records of a simulated run."""
