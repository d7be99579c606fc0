"""Alembic's entry point. `Database` supplies a connection that is already in a write transaction."""

from alembic import context

context.configure(connection=context.config.attributes["connection"], transactional_ddl=True)
context.run_migrations()
