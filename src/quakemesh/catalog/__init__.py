"""The catalog process: pick ingest, storage and query APIs."""
