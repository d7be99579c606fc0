"""`quakemesh catalog` and its maintenance commands."""

from collections.abc import Callable

import typer

from quakemesh.catalog.server import run_catalog
from quakemesh.cli.catalog import access, reports, rollouts, storage
from quakemesh.cli.catalog.maintenance import ConfigOption, read_config
from quakemesh.service import run_service

_COMMANDS: dict[str, Callable[..., None]] = {
    "add-operator": access.add_operator,
    "revoke-operator": access.revoke_operator,
    "list-operators": access.list_operators,
    "history": access.print_history,
    "export-event": reports.export_event,
    "go-live-report": reports.write_go_live_report,
    "backup": storage.create_backup,
    "restore": storage.restore_database,
    "archive": storage.archive_old_picks,
    "start-rollout": rollouts.start_rollout,
    "roll-back": rollouts.start_rollback,
    "rollout-status": rollouts.print_rollout_status,
}


def start_catalog(context: typer.Context, config_file: ConfigOption = None) -> None:
    """Run the catalog, which stores every pick and event, or one of its maintenance commands."""
    context.obj = config_file
    if context.invoked_subcommand is None:
        run_service(run_catalog(read_config(context, config_file)))


def build_group() -> typer.Typer:
    group = typer.Typer()
    group.callback(invoke_without_command=True)(start_catalog)
    for name, function in _COMMANDS.items():
        group.command(name)(function)
    return group


def register_commands(app: typer.Typer) -> None:
    app.add_typer(build_group(), name="catalog")
