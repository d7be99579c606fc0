"""Alembic revisions of the catalog schema. The catalog applies them when it starts."""
