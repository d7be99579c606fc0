"""The quakemesh command."""
